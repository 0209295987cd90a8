//! The rules that the model does not reach.
