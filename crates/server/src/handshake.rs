//! What two nodes say first on a new connection.
//!
//! The certificates show that both belong to the cluster. This shows that they speak the same protocol and
//! mean the same by a partition, which a hand-edited file could otherwise undo.

use std::io::{self, Read, Write};

use service::{RELEASE, Versions};

/// Of all that passes between nodes, the entries of the logs included.
const PROTOCOL: Versions = Versions::only(7);

/// The first thing that a node says. Its form never changes, so that any two releases can tell why they
/// do not fit: three bytes of versions, and a name after its length.
#[derive(Clone, Debug, Eq, PartialEq)]
pub(crate) struct Release {
    pub name: String,
    pub protocol: Versions,
}

impl Release {
    pub fn own() -> Self {
        Self { name: RELEASE.to_owned(), protocol: PROTOCOL }
    }

    /// Why this node cannot work with one that runs it.
    pub fn mismatch(&self) -> Option<String> {
        let Self { name, protocol } = self;
        (!PROTOCOL.works_with(*protocol)).then(|| {
            format!(
                "its release {name} {protocol} of the peers' protocol, and this node's {RELEASE} {PROTOCOL}"
            )
        })
    }

    fn encode(&self) -> Vec<u8> {
        let Versions { writes, reads_from, reads_to } = self.protocol;
        [&[writes, reads_from, reads_to, self.name.len() as u8], self.name.as_bytes()].concat()
    }

    fn read(stream: &mut impl Read) -> io::Result<Self> {
        let [writes, reads_from, reads_to, len] = read(stream)?;
        let mut name = vec![0; len.into()];
        stream.read_exact(&mut name)?;
        Ok(Self {
            name: name.escape_ascii().to_string(),
            protocol: Versions { writes, reads_from, reads_to },
        })
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Purpose {
    Messages = 1,
    /// One store copying from another.
    Copy = 2,
    /// Only to pass on a change of the policy.
    Gossip = 3,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Handshake {
    /// A restored cluster has the authority of the old one, so a certificate does not tell the two apart.
    pub cluster: [u8; 16],
    pub layout: [u8; 4],
    /// Zero for the witness, which does not have the key.
    pub placement_key: [u8; 4],
}

impl Handshake {
    /// Both ends call this. Returns the purpose that the other end gave, which only a dialler does.
    /// `note` hears its release, even if that is refused.
    pub fn exchange<Stream: Read + Write>(
        self,
        stream: &mut Stream,
        purpose: Option<Purpose>,
        note: impl FnOnce(&Stream, &Release),
    ) -> io::Result<Option<Purpose>> {
        let head = [Release::own().encode(), vec![purpose.map_or(0, |purpose| purpose as u8)]].concat();
        stream.write_all(&[&head[..], &self.cluster, &self.layout, &self.placement_key].concat())?;
        stream.flush()?;
        let release = Release::read(stream)?;
        note(stream, &release);
        if let Some(why) = release.mismatch() {
            // It has been logged, once, and will knock many times a second.
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
        let [purpose] = read(stream)?;
        if read(stream)? != self.cluster {
            return refuse(
                "it belongs to another cluster, which this one was recovered or restored from or into",
            );
        }
        if read(stream)? != self.layout {
            return refuse("its cluster file has other partitions than this node's");
        }
        let key = read(stream)?;
        if key != self.placement_key && ![key, self.placement_key].contains(&[0; 4]) {
            return refuse("it has another placement key than this node");
        }
        Ok([Purpose::Messages, Purpose::Copy, Purpose::Gossip]
            .into_iter()
            .find(|&known| known as u8 == purpose))
    }
}

fn read<const N: usize>(stream: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

fn refuse<T>(why: impl Into<String>) -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::InvalidData, why.into()))
}
