//! The record of what clients saw, and its checker.
