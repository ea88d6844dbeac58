//! What a node concludes from its view of the cluster: where to route requests, and what to tell
//! operators.

pub mod events;
pub mod overview;
pub mod protection;
pub mod routes;
pub mod slowness;
