//! The key with which requests to an S3 server are signed. It is read anew for each, so that it can be
//! replaced, or a temporary one renewed, while the node runs.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;

pub struct AccessKey {
    pub id: String,
    pub secret: String,
    pub session_token: Option<String>,
}

/// Gives the present key, or says why there is none.
#[derive(Clone)]
pub struct KeySource(Arc<dyn Fn() -> Result<AccessKey, String> + Send + Sync>);

impl KeySource {
    pub fn new(read: impl Fn() -> Result<AccessKey, String> + Send + Sync + 'static) -> Self {
        Self(Arc::new(read))
    }

    pub(crate) fn read(&self) -> Result<AwsCredential, String> {
        let AccessKey { id, secret, session_token } = self.0()?;
        require_plain("access key ID", &id)?;
        if session_token.iter().any(|token| !token.bytes().all(|byte| byte.is_ascii_graphic())) {
            return Err("the session token must be printable ASCII without spaces".into());
        }
        Ok(AwsCredential { key_id: id, secret_key: secret, token: session_token })
    }
}

/// For what goes into URLs and headers, where the library panics on other characters.
pub(crate) fn require_plain(field: &str, text: &str) -> Result<(), String> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.:@+=".contains(letter);
    if text.is_empty() || !text.chars().all(is_plain) {
        return Err(format!("the {field} must consist of letters, digits and -_.:@+="));
    }
    Ok(())
}

#[async_trait]
impl CredentialProvider for KeySource {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let refusal = |why: String| object_store::Error::Unauthenticated {
            path: String::new(),
            source: why.into(),
        };
        self.read().map(Arc::new).map_err(refusal)
    }
}

impl fmt::Debug for KeySource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("KeySource")
    }
}
