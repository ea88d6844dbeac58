//! The threads and sockets around a node.
