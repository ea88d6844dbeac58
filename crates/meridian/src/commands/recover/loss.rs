//! What a recovery may lose: the verdict, and the loss that a script accepts.

use std::str::FromStr;

use config::Loss;
use recovery::Risk;

pub fn verdict_on(risk: Option<&Risk>) -> String {
    match (risk, resend_since(risk)) {
        (None, _) => "No acknowledged transfer can be lost.".to_owned(),
        (Some(risk), Some(time)) => {
            format!("Transfers acknowledged since {time} may be LOST, because {}.", risk.reason)
        }
        (Some(risk), None) => {
            format!("Acknowledged transfers of any age may be LOST, because {}.", risk.reason)
        }
    }
}

pub fn resend_since(risk: Option<&Risk>) -> Option<String> {
    Loss::Since(risk?.since?).resend_since()
}

/// The value of `--accept-loss`.
#[derive(Clone, Copy)]
pub struct AcceptedLoss {
    /// Like [`Risk::since`].
    since: Option<u64>,
}

impl AcceptedLoss {
    pub fn covers(self, risk: &Risk) -> bool {
        self.since <= risk.since
    }
}

impl FromStr for AcceptedLoss {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match Loss::from_header(text) {
            Loss::Since(since) => Ok(Self { since: Some(since) }),
            _ if text == "any" => Ok(Self { since: None }),
            _ => Err(
                "give `any`, or a time in UTC as the verdict has it, such as 2027-01-05T01:03:17Z",
            ),
        }
    }
}
