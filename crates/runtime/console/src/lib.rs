//! The operator's console: a web page, and a local proxy through which a browser reaches it.
//!
//! ```text
//!  browser --- loopback, with the link's key ---> proxy --- mutual TLS, as the operator ---> every node
//! ```
//!
//! Every node serves the page and its own view on its API port, to callers with an operator's
//! certificate. That certificate can move any money, so it should not be installed in a browser.
//! The proxy holds it instead, on the operator's own machine, and forwards only a few kinds of
//! read. It asks all the nodes, so one page can show both sides of a cut link, and keeps working
//! when any node fails.
//!
//! The page, in `page/`, is plain HTML, CSS and JavaScript, with no build step.

mod page;
mod proxy;
mod upstream;

pub use page::page;
pub use proxy::{Proxy, Switches};
