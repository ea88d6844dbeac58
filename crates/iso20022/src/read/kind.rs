//! Tells what kind of message an `OrgnlMsgNmId` names. Hubs spell those in many ways.

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Kind {
    Payment,
    Return,
    Recall,
    Other,
    /// A name that the gateway does not know, which may be of any kind.
    Unknown,
}

/// What hubs write into a mandatory field when they do not have its value.
pub const PLACEHOLDERS: [&str; 3] = ["NOTPROVIDED", "NONREF", "UNKNOWN"];
/// The business areas of ISO 20022 in which banks' payment hubs have messages.
const AREAS: [&str; 8] = ["pacs", "camt", "pain", "admi", "acmt", "remt", "trck", "head"];
/// What may stand before the number of one of Swift's older messages.
const LEGACY: [&str; 3] = ["mt", "fin", "swift"];

impl Kind {
    /// Gives `None` for a placeholder.
    pub fn named(text: &str) -> Option<Self> {
        (!PLACEHOLDERS.contains(&text)).then(|| Self::known(text).unwrap_or(Self::Unknown))
    }

    fn known(text: &str) -> Option<Self> {
        let plain = text.replace(|it: char| !it.is_ascii_alphanumeric(), "").to_ascii_lowercase();
        let (letters, rest) = plain.split_at(plain.find(|it: char| it.is_ascii_digit())?);
        let number = rest.get(..3)?;
        let area = AREAS.into_iter().find(|it| letters.ends_with(it));
        if area.is_none() && plain != number && !LEGACY.iter().any(|it| letters.ends_with(it)) {
            return None;
        }
        Some(match (area, number) {
            (Some("pacs"), "004") => Self::Return,
            (None, "103") if rest.contains("retn") => Self::Return,
            (Some("pacs"), "008") | (None, "102" | "103") => Self::Payment,
            (Some("camt"), "056") | (None, "192") => Self::Recall,
            _ => Self::Other,
        })
    }
}
