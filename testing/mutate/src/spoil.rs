//! One small harm at a time, with a liking for the edges of each type.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::{Value, json};

use crate::Dice;

const LEN_MAX: usize = 100_000;

/// The two kinds of field that our protocol buffers have.
const VARINT: u64 = 0;
const DELIMITED: u64 = 2;

const EDGES: [u64; 12] =
    [0, 1, 2, 7, 255, 256, 65_535, 65_536, u32::MAX as u64, (1 << 63) - 1, 1 << 63, u64::MAX];

const WORDS: [&str; 18] = [
    "",
    " ",
    "-1",
    "+1",
    "-0",
    "1e999",
    "0.5",
    "٥",
    "\0",
    "\r\n",
    "\"",
    "\\ud800",
    "%ff",
    "%00",
    "../",
    "&",
    "=",
    "-9223372036854775808",
];

pub fn spoil_bytes(bytes: &mut Vec<u8>, dice: &mut Dice) {
    let from = dice.random_range(0..=bytes.len());
    let to = bytes
        .len()
        .min(from + *[0, 1, 1, 1, 2, 4, 8, LEN_MAX].choose(dice).expect("there are some"));
    let patch = match dice.random_range(0..9) {
        0 => Vec::new(),
        1 => vec![dice.random()],
        2 => vec![dice.random_range(0..16)],
        3 => bytes[from..to].iter().map(|byte| byte ^ 1 << dice.random_range(0..8)).collect(),
        4 => varint(edge(dice)),
        5 => edge(dice).to_le_bytes()[..(to - from).min(8)].to_vec(),
        6 => word(dice).into(),
        // An ID, after its length.
        7 => vec![16; 17],
        _ => bytes[from..to].repeat(*[2, 3, 300].choose(dice).expect("there are some")),
    };
    bytes.splice(from..to, patch);
    bytes.truncate(LEN_MAX);
}

pub fn spoil_text(text: &mut String, dice: &mut Dice) {
    if dice.random() {
        *text = word(dice);
        return;
    }
    let mut bytes = std::mem::take(text).into_bytes();
    spoil_bytes(&mut bytes, dice);
    *text = String::from_utf8_lossy(&bytes).into();
}

/// The result is still JSON, so it gets past the parser to what lies behind.
pub fn spoil_json(json: &mut Value, dice: &mut Dice) {
    let goes_deeper = dice.random_bool(0.85);
    match json {
        Value::Object(fields) if goes_deeper && !fields.is_empty() => {
            spoil_json(fields.values_mut().choose(dice).expect("there are some"), dice);
        }
        Value::Object(fields) => {
            let taken = fields.keys().choose(dice).cloned().and_then(|name| fields.remove(&name));
            fields.extend(taken.filter(|_| dice.random()).map(|value| (word(dice), value)));
        }
        Value::Array(items) if goes_deeper && !items.is_empty() => {
            spoil_json(items.iter_mut().choose(dice).expect("there are some"), dice);
        }
        Value::Array(items) if items.len() < 10 => {
            *items = items.iter().cycle().take(dice.random_range(0..40)).cloned().collect();
        }
        Value::String(text) if goes_deeper && dice.random() => *text = edge(dice).to_string(),
        Value::String(text) if goes_deeper => *text = word(dice),
        Value::Number(number) if goes_deeper => *number = edge(dice).into(),
        _ => {
            let others = [
                json!(null),
                json!(true),
                json!(-1),
                json!(1e300),
                json!("7"),
                json!([json]),
                json!({}),
            ];
            *json = others.choose(dice).expect("there are some").clone();
        }
    }
}

/// Spoils one field of a protocol buffer, and mends the lengths around it.
pub fn spoil_protobuf(message: &mut Vec<u8>, dice: &mut Dice) {
    let Some(mut fields) =
        fields(message).filter(|fields| !fields.is_empty() && dice.random_bool(0.9))
    else {
        return spoil_bytes(message, dice);
    };
    let chosen = dice.random_range(0..fields.len());
    match &mut fields[chosen] {
        (key, number) if *key & 7 == VARINT => *number = varint(edge(dice)),
        (_, inner) => spoil_protobuf(inner, dice),
    }
    message.clear();
    for (key, value) in fields {
        let len = if key & 7 == VARINT { Vec::new() } else { varint(value.len() as u64) };
        message.extend([varint(key), len, value].concat());
    }
}

/// Each field's key and value, if the bytes can be read as a message.
fn fields(mut bytes: &[u8]) -> Option<Vec<(u64, Vec<u8>)>> {
    let mut fields = Vec::new();
    while !bytes.is_empty() {
        let (key, number) = (take_varint(&mut bytes)?, take_varint(&mut bytes)?);
        fields.push(match key & 7 {
            VARINT => (key, varint(number)),
            DELIMITED => (key, bytes.split_off(..number as usize)?.to_vec()),
            _ => return None,
        });
    }
    Some(fields)
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let taken = bytes.split_off(..bytes.iter().position(|&byte| byte < 0x80)? + 1)?;
    Some(taken.iter().rev().fold(0, |number, &byte| number << 7 | u64::from(byte & 0x7f)))
}

fn edge(dice: &mut Dice) -> u64 {
    *EDGES.choose(dice).expect("there are some")
}

fn word(dice: &mut Dice) -> String {
    if dice.random() {
        edge(dice).to_string()
    } else {
        WORDS.choose(dice).expect("there are some").to_string()
    }
}

/// As both protocol buffers and postcard write a number.
fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}
