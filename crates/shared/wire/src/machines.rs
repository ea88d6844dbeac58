//! Parses and validates a change of machines. The names and addresses end up in every cluster file,
//! so they must pass the same checks as that file.

use config::{check_address, check_name};
use service::{Call, MachineChange};

use crate::problem::Problem;

pub fn machine_change(json: &[u8]) -> Result<Call, Problem> {
    let invalid = |why: String| Problem::invalid("invalid_machine", why);
    let change: MachineChange = serde_json::from_slice(crate::text::without_bom(json))
        .map_err(|error| invalid(error.to_string()))?;
    if let MachineChange::Replace { name, api, peer, .. }
    | MachineChange::Add { name, api, peer, .. } = &change
    {
        check_name(name)
            .and(check_address(name, api))
            .and(check_address(name, peer))
            .map_err(invalid)?;
        if api == peer {
            return Err(invalid(format!(
                "{name} needs two different addresses, but has {api} twice"
            )));
        }
    }
    Ok(Call::ChangeMachines(change.into()))
}
