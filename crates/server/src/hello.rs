//! What two nodes say first on a new connection.
//!
//! The certificates show that both belong to the cluster. This shows that they speak the same protocol and
//! mean the same by a node's number and by a partition, which a hand-edited file could otherwise undo.

use std::io::{self, Read, Write};

use node::Config;
use replication::Location;

const VERSION: u8 = 2;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Purpose {
    Messages = 1,
    /// One store copying from another.
    Copy = 2,
    /// Only to pass on a change of the policy.
    Gossip = 3,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Hello {
    pub layout: [u8; 4],
    /// Zero for the witness, which does not have the key.
    pub placement_key: [u8; 4],
}

impl Hello {
    pub fn new(Config { me, topology, placement, .. }: &Config) -> Self {
        let mut layout = crc32fast::Hasher::new();
        layout.update(&placement.partitions.get().to_le_bytes());
        for node in topology.nodes() {
            layout.update(
                &postcard::to_stdvec(&(topology.name(node), topology.location(node)))
                    .expect("it is plain data"),
            );
        }
        let placement_key =
            if topology.location(*me) == Location::Witness { 0 } else { placement.fingerprint() };
        Self { layout: layout.finalize().to_le_bytes(), placement_key: placement_key.to_le_bytes() }
    }

    /// Both ends call this. Returns the purpose that the other end gave, which only a dialler does.
    pub fn exchange(
        self,
        stream: &mut (impl Read + Write),
        purpose: Option<Purpose>,
    ) -> io::Result<Option<Purpose>> {
        let head = [VERSION, purpose.map_or(0, |purpose| purpose as u8)];
        stream.write_all(&[&head[..], &self.layout, &self.placement_key].concat())?;
        stream.flush()?;
        let [version, purpose] = read(stream)?;
        if version != VERSION {
            return refuse(format!(
                "it speaks version {version} of the peer protocol, and this node version {VERSION}"
            ));
        }
        if read(stream)? != self.layout {
            return refuse("its cluster file lists other nodes or partitions than this node's");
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
