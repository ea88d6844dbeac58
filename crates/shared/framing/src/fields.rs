//! The head of a request or a response, in one allocation.

/// The room that the head of an ordinary call needs.
const USUAL_BYTES: usize = 384;

/// Names in lower case, with their values. As in HTTP/2, a request's line is among them as `:method`
/// and `:path`, and a response's as `:status`.
#[derive(Debug, Eq, PartialEq)]
pub struct Fields {
    /// For each field, the lengths of its name and of its value in four bytes each, and then those two.
    bytes: Vec<u8>,
    count: usize,
}

impl Fields {
    pub(crate) fn new() -> Self {
        Self { bytes: Vec::with_capacity(USUAL_BYTES), count: 0 }
    }

    /// Returns the name's copy, which the caller may put into lower case.
    pub(crate) fn push(&mut self, name: &[u8], value: &[u8]) -> &mut [u8] {
        self.bytes.extend((name.len() as u32).to_ne_bytes());
        self.bytes.extend((value.len() as u32).to_ne_bytes());
        let start = self.bytes.len();
        self.bytes.extend_from_slice(name);
        self.bytes.extend_from_slice(value);
        self.count += 1;
        &mut self.bytes[start..start + name.len()]
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let (name_len, after) = rest.split_first_chunk()?;
            let (value_len, after) = after.split_first_chunk()?;
            let (name, after) = after.split_at(u32::from_ne_bytes(*name_len) as usize);
            let (value, after) = after.split_at(u32::from_ne_bytes(*value_len) as usize);
            rest = after;
            Some((name, value))
        })
    }

    #[inline]
    pub fn all(&self, name: &'static str) -> impl Iterator<Item = &[u8]> {
        self.iter().filter(move |field| field.0 == name.as_bytes()).map(|field| field.1)
    }

    /// The first value with this name.
    #[inline]
    pub fn get(&self, name: &'static str) -> Option<&[u8]> {
        self.all(name).next()
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn allocated_bytes(&self) -> usize {
        self.bytes.capacity()
    }
}
