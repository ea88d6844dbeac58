//! The override: an operator's word that some nodes will not come back.
//!
//! It takes two calls. The first changes nothing, and says what is at stake. The second confirms it by
//! quoting the grant epoch of the first. Every grant and every declaration raises the epoch, so a
//! confirmation cannot outlive the facts that it was given on, nor take effect twice.

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Loss {
    /// By name. They must be exactly the nodes that are out of contact.
    pub nodes: Vec<String>,
    /// From the assessment. Without it, the loss is only assessed.
    pub confirmed_epoch: Option<u64>,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum LossAnswer {
    /// The declaration would be accepted, and `stakes` says in plain words what may be lost with it.
    Assessed { stakes: String, grant_epoch: u64 },
    /// The survivors are being asked. It is durable once the status shows it, and is abandoned if they do
    /// not all agree within seconds.
    Declared,
    /// Why not, and what to do. This call changed nothing.
    Refused(String),
}
