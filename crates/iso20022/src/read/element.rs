//! Finds elements and their text by paths of names, in the message's own namespace.
//!
//! Invariant: a path that matches twice is an error, and so is a namesake from another namespace. Otherwise
//! a gateway could act on one value, while the hub that gets the same bytes reads the other.

use roxmltree::Node;
use wire::Problem;

use super::{malformed, quote};

const XML_SPACE: [char; 4] = [' ', '\t', '\r', '\n'];
/// The schemas' `Max35Text`.
const IDENTIFIER_CHARS_MAX: usize = 35;

#[derive(Clone, Copy)]
pub struct Element<'a>(pub Node<'a, 'a>);

impl<'a> Element<'a> {
    pub fn all(self, path: &str) -> Result<Vec<Self>, Problem> {
        let mut found = vec![self];
        for name in path.split('/') {
            let children = found.iter().flat_map(|parent| parent.0.children());
            found =
                children.map(Self).filter(|it| it.0.is_element() && it.name() == name).collect();
            if found.iter().any(|it| it.0.tag_name().namespace() != self.0.tag_name().namespace()) {
                return Err(malformed(format!("{name} is not in the message's namespace")));
            }
        }
        Ok(found)
    }

    /// The schemas' attributes have no prefix.
    pub fn attribute(self, name: &str) -> Result<Option<&'a str>, Problem> {
        let namesakes = || self.0.attributes().filter(|it| it.name() == name);
        if namesakes().any(|it| it.namespace().is_some()) {
            return Err(malformed(format!("{} has a {name} with a prefix", self.name())));
        }
        Ok(namesakes().next().map(|it| it.value()))
    }

    pub fn one(self, path: &str) -> Result<Option<Self>, Problem> {
        match self.all(path)?[..] {
            [] => Ok(None),
            [one] => Ok(Some(one)),
            _ => Err(malformed(format!("{}/{path} occurs more than once", self.name()))),
        }
    }

    pub fn name(self) -> &'a str {
        self.0.tag_name().name()
    }

    /// Its text, which comments may have split, without the indentation around it.
    pub fn value(self) -> Result<String, Problem> {
        if self.0.children().any(|it| it.is_element()) {
            return Err(malformed(format!("{} has an element where text belongs", self.name())));
        }
        let pieces = self.0.children().filter(Node::is_text).filter_map(|it| it.text());
        Ok(pieces.collect::<String>().trim_matches(XML_SPACE).to_owned())
    }

    /// An empty element counts as absent.
    pub fn text(self, path: &str) -> Result<Option<String>, Problem> {
        Ok(self.one(path)?.map(Self::value).transpose()?.filter(|text| !text.is_empty()))
    }

    /// Text that an answer repeats, and that must therefore fit its schema.
    pub fn identifier(self, path: &str) -> Result<Option<String>, Problem> {
        match self.text(path)? {
            Some(text) if text.chars().count() > IDENTIFIER_CHARS_MAX => Err(Problem::invalid(
                "invalid_id",
                format!("{path} {} has over {IDENTIFIER_CHARS_MAX} characters", quote(&text)),
            )),
            text => Ok(text),
        }
    }
}
