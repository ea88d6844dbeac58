//! The cluster file, and the certificates that say who is who.
