//! Generates `proto/openapi.json` from the table of routes, their types, and the words in
//! `openapi.toml`. A node serves the committed file, so only a test runs this.

use std::collections::BTreeMap;

use axum::http::Method;
use schemars::generate::SchemaSettings;
use schemars::transform::{RecursiveTransform, Transform};
use schemars::{Schema, SchemaGenerator, json_schema};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use service::{Caller, Handling, Operation};

use super::response::{LedgerChanged, ProblemJson};
use super::routes::{self, Route};
use super::{OPENAPI, TransferResult};
use crate::json::{AccountNumber, Count, LedgerId, Member, Uuid};

#[test]
fn the_committed_openapi_document_is_current() {
    let generated = format!("{:#}\n", document());
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../proto/openapi.json");
        return std::fs::write(path, generated).unwrap();
    }
    assert!(
        generated == OPENAPI,
        "proto/openapi.json is stale; run `UPDATE_OPENAPI=1 cargo test -p meridian-api openapi`"
    );
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Words {
    routes: BTreeMap<String, RouteWords>,
    more: Value,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RouteWords {
    id: String,
    summary: String,
    description: Option<String>,
    /// By the parameter's name, or `body`.
    #[serde(default)]
    examples: Map<String, Value>,
    statuses: BTreeMap<String, String>,
    #[serde(default)]
    more: Map<String, Value>,
}

/// A type has two schemas, because a field that may be left out of a request is still in an answer.
struct Schemas {
    requests: SchemaGenerator,
    answers: SchemaGenerator,
}

fn document() -> Value {
    let mut words: Words = toml::from_str(include_str!("openapi.toml")).unwrap();
    let settings = SchemaSettings::draft2020_12()
        .with(|it| it.definitions_path = "/components/schemas".into());
    let mut schemas = Schemas {
        requests: settings.clone().for_deserialize().into(),
        answers: settings.for_serialize().into(),
    };
    let mut paths = json!({});
    for route in routes::all() {
        let name = format!("{} {}", route.method, route.path);
        let words =
            words.routes.remove(&name).unwrap_or_else(|| panic!("openapi.toml lacks {name}"));
        paths[route.path][route.method.as_str().to_lowercase()] = schemas.operation(&route, words);
    }
    assert!(words.routes.is_empty(), "there are no routes {:?}", words.routes.keys());
    assert!(words.more.get("paths").is_none(), "only the table of routes may add a path");
    let mut document = json!({ "paths": paths, "components": schemas.components() });
    merge(&mut document, words.more);
    document
}

impl Schemas {
    fn operation(&mut self, route: &Route, words: RouteWords) -> Value {
        let mut operation = json!({
            "operationId": words.id,
            "summary": words.summary,
            "parameters": self.parameters(route, &words),
            "responses": self.responses(route, &words),
        });
        if let Some(description) = words.description {
            operation["description"] = description.into();
        }
        if route.method == Method::POST
            && let Some((body, name)) = named((route.request)(&mut self.requests))
        {
            // A body without a required field may be left out, unless `more` says otherwise.
            let is_required = self.requests.definitions()[&name].get("required").is_some();
            operation["requestBody"] = json!({
                "required": is_required,
                "content": { "application/json": { "schema": body, "example": words.examples["body"] } },
            });
        }
        merge(&mut operation, words.more.into());
        operation
    }

    fn parameters(&mut self, route: &Route, words: &RouteWords) -> Vec<Value> {
        let types = &mut self.requests;
        let ledger = types.subschema_for::<LedgerId>();
        let mut all = vec![json!({ "name": "Meridian-Ledger", "in": "header", "schema": ledger })];
        if route.operation.spec().restriction.may_be_lifted() {
            all[0]["required"] = true.into();
        }
        for name in route.path.split(['{', '}']).skip(1).step_by(2) {
            let schema = match name {
                "id" => types.subschema_for::<Uuid>(),
                "member" => types.subschema_for::<Member>(),
                "account" => types.subschema_for::<AccountNumber>(),
                "proposal" => types.subschema_for::<Count>(),
                "partition" => json_schema!({ "type": "integer" }),
                "cutoff" => json_schema!({ "type": "string", "pattern": "^([0-9]+|latest)$" }),
                _ => panic!("{{{name}}} has no type"),
            };
            all.push(json!({ "name": name, "in": "path", "required": true, "schema": schema }));
        }
        if route.method == Method::GET
            && let Some((_, name)) = named((route.request)(types))
        {
            let query =
                tidied(left_out_is_not_null(types.definitions_mut().remove(&name).unwrap()));
            for (name, mut schema) in query["properties"].as_object().unwrap().clone() {
                let required =
                    query["required"].as_array().is_some_and(|it| it.contains(&json!(name)));
                let mut parameter = json!({ "name": name, "in": "query", "required": required });
                if let Some(description) = schema.as_object_mut().unwrap().remove("description") {
                    parameter["description"] = description;
                }
                parameter["schema"] = schema;
                all.push(parameter);
            }
        }
        for parameter in &mut all {
            if let Some(example) = words.examples.get(parameter["name"].as_str().unwrap()) {
                parameter["example"] = example.clone();
            }
        }
        all
    }

    fn responses(&mut self, route: &Route, words: &RouteWords) -> Value {
        let shared = |name| json!({ "$ref": format!("#/components/responses/{name}") });
        let mut all = json!({
            "400": shared("InvalidLedger"),
            "401": shared("Revoked"),
            "412": shared("LedgerChanged"),
            "429": shared("RateLimited"),
        });
        if !Caller::Member(wire::text::member("1").unwrap()).may(route.operation) {
            all["403"] = shared("NotAnOperator");
        }
        if route.operation.spec().handling == Handling::LocalInTouch {
            all["503"] = shared("OutOfTouch");
        }
        let refusal = match route.operation {
            Operation::Transfer | Operation::FollowUpPayment => {
                SchemaGenerator::subschema_for::<TransferResult>
            }
            _ => SchemaGenerator::subschema_for::<ProblemJson>,
        };
        for (status, description) in &words.statuses {
            all[status] = json!({ "description": description });
            let body = if status == "200" { route.answer } else { refusal };
            if let Some((schema, _)) = named(body(&mut self.answers)) {
                all[status]["content"]["application/json"]["schema"] = schema.into();
            }
        }
        all
    }

    fn components(mut self) -> Value {
        let problem = self.answers.subschema_for::<ProblemJson>();
        let either =
            json_schema!({ "anyOf": [self.answers.subschema_for::<TransferResult>(), problem] });
        let with =
            |schema: &Schema| json!({ "content": { "application/json": { "schema": schema } } });
        let responses = json!({
            "InvalidLedger": with(&problem),
            "Revoked": with(&problem),
            "NotAnOperator": with(&problem),
            "OutOfTouch": with(&problem),
            "RateLimited": with(&either),
            "LedgerChanged": with(&self.answers.subschema_for::<LedgerChanged>()),
        });
        let answers = self
            .answers
            .take_definitions(false)
            .into_iter()
            .map(|(name, it)| (name, left_out_is_not_null(it)));
        // Where a name has both schemas, the request's is kept, as it also accepts the answer.
        let schemas = answers.chain(self.requests.take_definitions(false));
        let schemas = schemas.map(|(name, it)| (name, tidied(it)));
        json!({ "responses": responses, "schemas": Map::from_iter(schemas) })
    }
}

/// Adds the name of the type to which a schema refers. That of `()` refers to none.
fn named(schema: Schema) -> Option<(Schema, String)> {
    let name = schema.get("$ref")?.as_str()?.rsplit('/').next()?.to_owned();
    Some((schema, name))
}

/// In an answer or a query, an `Option` that may be left out is never null, unless it is marked
/// `nullable`.
fn left_out_is_not_null(mut object: Value) -> Value {
    let required = object["required"].as_array().cloned().unwrap_or_default();
    let fields = object.get_mut("properties").and_then(Value::as_object_mut).into_iter().flatten();
    for (_, field) in fields.filter(|(name, _)| !required.contains(&json!(name))) {
        if field.as_object_mut().unwrap().remove("nullable").is_some() {
            continue;
        }
        if field["type"][1] == "null" {
            field["type"] = field["type"][0].take();
        }
        if let Some(Value::Array(names)) = field.get_mut("enum") {
            names.retain(|it| !it.is_null());
        }
        if field["anyOf"][1]["type"] == "null" {
            let some = field.as_object_mut().unwrap().remove("anyOf").unwrap()[0].take();
            merge(field, some);
        }
    }
    object
}

/// Takes out what only a reader of Rust would understand.
fn tidied(schema: Value) -> Value {
    let tidy = |schema: &mut Schema| {
        if let Some(Value::String(text)) = schema.get_mut("description") {
            *text = text.replace('\n', " ").replace("`None`", "null");
        }
        if schema.get("format").and_then(Value::as_str).is_some_and(|it| it.starts_with("uint"))
            && schema.remove("format").unwrap() == "uint32"
        {
            schema.ensure_object().entry("maximum").or_insert(u32::MAX.into());
        }
        // These stand for a field that was left out.
        if schema.get("default").is_some_and(|it| it == 0 || it == "" || it.is_null()) {
            schema.remove("default");
        }
        // An enum with comments on its variants becomes a `oneOf`, which code generators handle badly.
        let names = |it: &Value| match it.get("const") {
            Some(name) => Some(vec![name.clone()]),
            None => it["enum"].as_array().cloned(),
        };
        if let Some(Value::Array(variants)) = schema.get("oneOf")
            && let Some(names) = variants.iter().map(names).collect::<Option<Vec<_>>>()
        {
            schema.remove("oneOf");
            schema.insert("type".into(), "string".into());
            schema.insert("enum".into(), names.concat().into());
        }
    };
    let mut schema = Schema::try_from(schema).unwrap();
    RecursiveTransform(tidy).transform(&mut schema);
    schema.into()
}

fn merge(into: &mut Value, more: Value) {
    match (into, more) {
        (Value::Object(into), Value::Object(more)) => {
            more.into_iter()
                .for_each(|(key, it)| merge(into.entry(key).or_insert(Value::Null), it));
        }
        (Value::Array(into), Value::Array(more)) => into.extend(more),
        (into, more) => *into = more,
    }
}
