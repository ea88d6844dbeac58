//! Parses XML, and refuses what is not well formed.
//!
//! The other bank gets the same bytes, and must be able to parse them after the money has moved. So this
//! also checks the few rules of XML that `roxmltree` leaves out.

use quick_xml::Reader;
use quick_xml::events::Event;
use quick_xml::events::attributes::Attributes;
use roxmltree::{Document, ParsingOptions};
use wire::Problem;

use super::{malformed, quote};

/// The parser compares an element's attributes in pairs, and copies the namespaces that are in scope.
const ATTRIBUTES_MAX: u32 = 64;
const NAMESPACES_MAX: u32 = 4_096;

pub fn parse(text: &str) -> Result<Document<'_>, Problem> {
    let options = ParsingOptions {
        allow_dtd: false,
        attributes_limit: ATTRIBUTES_MAX,
        namespaces_limit: NAMESPACES_MAX,
        ..ParsingOptions::default()
    };
    Document::parse_with_options(text, options).map_err(|error| match error {
        roxmltree::Error::DtdDetected => malformed("a message must not have a DTD"),
        error => not_accepted(error),
    })
}

/// The text must have been parsed.
pub fn check(text: &str) -> Result<(), Problem> {
    let mut reader = Reader::from_str(text);
    loop {
        match reader.read_event().map_err(not_accepted)? {
            Event::Decl(it) => check_declaration(Attributes::new(&it, "xml".len()))?,
            Event::Start(tag) | Event::Empty(tag) => {
                check_name(tag.name().as_ref())?;
                for attribute in tag.attributes() {
                    let attribute = attribute.map_err(not_accepted)?;
                    let name = attribute.key.as_ref();
                    check_name(name)?;
                    if name.starts_with("xmlns:") && attribute.value.is_empty() {
                        return Err(not_accepted(format!("{} is empty", quote(name))));
                    }
                }
            }
            Event::PI(it) if it.target().contains(':') => {
                return Err(not_accepted("a processing instruction has a colon in its name"));
            }
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}

fn check_declaration(attributes: Attributes) -> Result<(), Problem> {
    for attribute in attributes {
        let attribute = attribute.map_err(not_accepted)?;
        let (name, value) = (attribute.key.as_ref(), &*attribute.value);
        let is_valid = match name {
            "version" => value == "1.0",
            "standalone" => value == "yes" || value == "no",
            "encoding" => {
                value.starts_with(|it: char| it.is_ascii_alphabetic())
                    && value.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it))
            }
            _ => false,
        };
        if !is_valid {
            let (name, value) = (quote(name), quote(value));
            return Err(not_accepted(format!("XML 1.0 allows no {name} of {value}")));
        }
    }
    Ok(())
}

fn check_name(name: &str) -> Result<(), Problem> {
    match name.starts_with(':') {
        true => Err(not_accepted(format!("the name {} begins with a colon", quote(name)))),
        false => Ok(()),
    }
}

fn not_accepted(why: impl ToString) -> Problem {
    malformed(format!("the XML is not accepted: {:.200}", why.to_string()))
}
