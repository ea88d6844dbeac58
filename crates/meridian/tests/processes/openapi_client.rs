//! A client that knows only the OpenAPI document, and validates every answer against it.

use std::cell::RefCell;
use std::collections::BTreeMap;

use boon::{Compiler, SchemaIndex, Schemas};
use config::Cluster;
use serde_json::{Value, json};
use service::Caller;

use crate::connection::{Answer, Connection};

/// One request for one of the document's operations.
#[derive(Clone, Debug)]
pub struct Example {
    pub method: String,
    /// The path as the document writes it, with its placeholders.
    pub path: String,
    pub parameters: BTreeMap<String, String>,
    pub body: Option<Value>,
}

impl Example {
    pub fn url(&self) -> String {
        let (mut url, mut query) = (self.path.clone(), Vec::new());
        for (name, value) in &self.parameters {
            let escape = |byte: u8| match byte {
                b'0'..=b'9' | b'a'..=b'z' | b'A'..=b'Z' | b'-' | b'_' | b'%' => {
                    char::from(byte).to_string()
                }
                _ => format!("%{byte:02x}"),
            };
            let (value, hole): (String, _) =
                (value.bytes().take(20_000).map(escape).collect(), format!("{{{name}}}"));
            match url.contains(&hole) {
                true => url = url.replace(&hole, if value.is_empty() { "%20" } else { &value }),
                false => query.push(format!("{name}={value}")),
            }
        }
        if query.is_empty() { url } else { format!("{url}?{}", query.join("&")) }
    }

    pub fn body(&self) -> Vec<u8> {
        self.body.as_ref().map(Value::to_string).unwrap_or_default().into()
    }

    fn pointer(&self) -> String {
        format!("/paths/{}/{}", self.path.replace('/', "~1"), self.method)
    }
}

pub struct Document {
    pub json: Value,
    schemas: RefCell<(Compiler, Schemas, BTreeMap<String, SchemaIndex>)>,
}

impl Document {
    /// Fetches the document from a node.
    pub fn fetch(cluster: &Cluster) -> Self {
        let mut json = Connection::open(cluster, Caller::Operator, "a1")
            .send("get", "/openapi.json", [])
            .json();
        forbid_other_fields(&mut json);
        let mut compiler = Compiler::new();
        compiler.enable_format_assertions();
        compiler.add_resource("urn:openapi", json.clone()).unwrap();
        Self { json, schemas: RefCell::new((compiler, Schemas::new(), BTreeMap::new())) }
    }

    /// Builds one request for each operation, from the document's examples. The writes come first.
    pub fn examples(&self) -> Vec<Example> {
        let paths = self.json["paths"].as_object().unwrap();
        let operations = paths.iter().flat_map(|(path, methods)| {
            methods
                .as_object()
                .unwrap()
                .iter()
                .map(move |(method, operation)| (path, method, operation))
        });
        let mut examples: Vec<_> =
            operations.map(|(path, method, it)| self.example(path, method, it)).collect();
        examples.sort_by_key(|example| example.method == "get");
        examples
    }

    fn example(&self, path: &str, method: &str, operation: &Value) -> Example {
        let parameter = |parameter: &Value| {
            let text =
                parameter.get("example").filter(|_| parameter["in"] != "header")?.to_string();
            Some((parameter["name"].as_str()?.to_owned(), text.trim_matches('"').to_owned()))
        };
        let parameters = operation["parameters"]
            .as_array()
            .into_iter()
            .flatten()
            .filter_map(parameter)
            .collect();
        let body = operation.pointer("/requestBody/content/application~1json/example").cloned();
        let example = Example { method: method.into(), path: path.into(), parameters, body };
        assert!(!example.url().contains('{'), "{path} lacks an example of a parameter");
        if operation.get("requestBody").is_some() {
            let schema =
                format!("{}/requestBody/content/application~1json/schema", example.pointer());
            self.validate(&schema, example.body.as_ref().expect("every body has an example"));
        }
        example
    }

    /// Returns the names of all the operation's URL parameters, whether or not they have an
    /// example.
    pub fn parameters(&self, example: &Example) -> impl Iterator<Item = String> {
        let listed = self.json.pointer(&example.pointer()).unwrap()["parameters"]
            .as_array()
            .into_iter()
            .flatten();
        listed.filter(|it| it["in"] != "header").map(|it| it["name"].as_str().unwrap().to_owned())
    }

    pub fn send(&self, line: &Connection, example: &Example) -> Answer {
        self.judge(example, line.send(&example.method, &example.url(), example.body()))
    }

    /// Asserts that the status, the headers, the content type and the body match the document.
    pub fn judge(&self, example: &Example, answer: Answer) -> Answer {
        let context = format!("{} {} got {answer:?}", example.method, example.url());
        let listed = format!("{}/responses/{}", example.pointer(), answer.status);
        let response =
            self.json.pointer(&listed).unwrap_or_else(|| panic!("not in the document: {context}"));
        let pointer = response["$ref"].as_str().map_or(listed, |target| target[1..].to_owned());
        let response = self.json.pointer(&pointer).unwrap();
        for (name, header) in response["headers"].as_object().into_iter().flatten() {
            assert!(
                header["required"] != true || answer.headers.contains_key(name),
                "no {name}: {context}"
            );
        }
        assert!(
            answer.headers.contains_key("meridian-ledger"),
            "the answer has no ledger ID: {context}"
        );
        let media_type =
            answer.headers["content-type"].to_str().unwrap().split(';').next().unwrap();
        assert!(
            response["content"].get(media_type).is_some(),
            "an unlisted content type: {context}"
        );
        if media_type == "application/json" {
            self.validate(&format!("{pointer}/content/application~1json/schema"), &answer.json());
        }
        if answer.status >= 400 {
            let problem = answer.json();
            assert!(problem["reason"].is_string() && problem["message"].is_string(), "{context}");
        }
        answer
    }

    fn validate(&self, pointer: &str, value: &Value) {
        let (compiler, schemas, compiled) = &mut *self.schemas.borrow_mut();
        let location = format!("urn:openapi#{}", pointer.replace('{', "%7B").replace('}', "%7D"));
        let index = *compiled
            .entry(pointer.into())
            .or_insert_with(|| compiler.compile(&location, schemas).unwrap());
        if let Err(error) = schemas.validate(value, index) {
            panic!("{pointer}: {error:#}\n{value}");
        }
    }
}

/// Makes the schemas strict. The published document allows unknown fields, so that clients tolerate
/// new ones, but every field that a node sends must be documented.
fn forbid_other_fields(json: &mut Value) {
    if json["type"] == "object" && json["properties"].is_object() {
        json["unevaluatedProperties"] = json!(false);
    }
    match json {
        Value::Object(fields) => fields.values_mut().for_each(forbid_other_fields),
        Value::Array(items) => items.iter_mut().for_each(forbid_other_fields),
        _ => {}
    }
}
