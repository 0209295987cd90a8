//! Explores every short history of a few hosts against the real log.
