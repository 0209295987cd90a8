//! The conversion of what 0.3 logged.
