//! A node's disk: the log, checkpoints and the archive.
