//! The operator's console: a page, and a door through which a browser can reach it.
//!
//! ```text
//!  browser --- loopback, with the link's key ---> door --- mutual TLS, as the operator ---> every node
//! ```
//!
//! Every node serves the page and its own view on its API port, to an operator's certificate. But
//! that certificate may move any money, and does not belong in a browser. So the door keeps it, on
//! the operator's own machine, and passes on nothing but a few reads. It asks all the nodes, which
//! is how one page can show both sides of a cut link, and outlive any of them.
//!
//! The page, in `page/`, is plain HTML, CSS and JavaScript, served as it is written.

mod door;
mod line;
mod page;

pub use door::{Proxy, Switches};
pub use page::page;
