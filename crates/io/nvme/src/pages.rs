//! The layouts of the data that commands carry. The fields that twinsite leaves zero have no names.

use zerocopy::little_endian::{U16, U32, U64};

use crate::layouts;

/// The size of every answer to Identify, in bytes.
pub const IDENTITY_LEN: usize = 4096;

layouts! {
    pub struct ConnectData: 1024 {
        pub host_id: [u8; 16],
        pub controller: U16,
        pub(crate) _18: [u8; 238],
        pub subsystem @ 256: [u8; 256],
        pub host @ 512: [u8; 256],
        pub(crate) _768: [u8; 256],
    }

    /// The comments give the names that nvme-cli prints.
    pub struct ControllerIdentity: 4096 {
        pub(crate) _0: [u8; 4],
        pub serial: [u8; 20],
        pub model: [u8; 40],
        pub firmware: [u8; 8],
        pub(crate) _72: [u8; 4],
        /// `cmic`
        pub multipath @ 76: u8,
        /// `mdts`: the largest transfer is 4 KiB shifted by this.
        pub transfer_shift: u8,
        pub id: U16,
        pub version @ 80: U32,
        pub(crate) _84: [u8; 8],
        /// `oaes`
        pub events @ 92: U32,
        /// `ctratt`
        pub attributes: U32,
        pub(crate) _100: [u8; 11],
        /// `cntrltype`
        pub kind @ 111: u8,
        pub(crate) _112: [u8; 147],
        /// `aerl`, which is one less than the limit.
        pub event_requests @ 259: u8,
        /// `frmw`
        pub firmware_slots: u8,
        /// `lpa`
        pub log_attributes: u8,
        pub(crate) _262: [u8; 58],
        /// `kas`, in tenths of a second.
        pub keep_alive_step @ 320: U16,
        pub(crate) _322: [u8; 20],
        /// `anatt`, in seconds.
        pub access_change_time @ 342: u8,
        /// `anacap`
        pub access_states: u8,
        /// `anagrpmax`
        pub last_access_group: U32,
        /// `nanagrpid`
        pub access_groups: U32,
        pub(crate) _352: [u8; 160],
        /// `sqes` and `cqes`
        pub entry_sizes @ 512: [u8; 2],
        /// `maxcmd`
        pub commands_max: U16,
        /// `nn`
        pub last_namespace: U32,
        /// `oncs`
        pub optional_commands @ 520: U16,
        pub(crate) _522: [u8; 14],
        /// `sgls`
        pub descriptors @ 536: U32,
        /// `mnan`
        pub namespaces_max: U32,
        pub(crate) _544: [u8; 224],
        pub subsystem @ 768: [u8; 256],
        pub(crate) _1024: [u8; 768],
        /// `ioccsz`, in units of 16 bytes.
        pub command_capsule @ 1792: U32,
        /// `iorcsz`, likewise.
        pub response_capsule: U32,
        pub(crate) _1800: [u8; 3],
        /// `msdbd`
        pub descriptors_max @ 1803: u8,
        pub(crate) _1804: [u8; 2292],
    }

    pub struct NamespaceIdentity: 4096 {
        /// `nsze`, `ncap` and `nuse`, in blocks.
        pub size: U64,
        pub capacity: U64,
        pub used: U64,
        /// `nsfeat`
        pub features @ 24: u8,
        pub(crate) _25: u8,
        /// `flbas`, whose low bits choose one of the `formats`.
        pub format: u8,
        pub(crate) _27: [u8; 3],
        /// `nmic`
        pub sharing @ 30: u8,
        /// `rescap`
        pub reservations: u8,
        pub(crate) _32: u8,
        /// `dlfeat`
        pub deallocation @ 33: u8,
        pub(crate) _34: [u8; 30],
        /// `npwg`, `npwa`, `npdg`, `npda` and `nows`, each one less than a number of blocks.
        pub preferred_sizes @ 64: [U16; 5],
        pub(crate) _74: [u8; 18],
        /// `anagrpid`
        pub access_group @ 92: U32,
        pub(crate) _96: [u8; 3],
        /// `nsattr`
        pub is_read_only @ 99: u8,
        pub(crate) _100: [u8; 4],
        pub guid @ 104: [u8; 16],
        pub(crate) _120: [u8; 8],
        pub formats @ 128: [BlockFormat; 16],
        pub(crate) _192: [u8; 3904],
    }

    pub struct BlockFormat: 4 {
        pub metadata_len: U16,
        /// A block has 2 to this power bytes.
        pub shift: u8,
        pub(crate) _3: u8,
    }

    /// The log page of asymmetric namespace access (ANA), if it has one group. The group's namespaces follow.
    pub struct AccessLog: 48 {
        pub changes: U64,
        pub groups: U16,
        pub(crate) _10: [u8; 6],
        pub group @ 16: U32,
        pub namespaces: U32,
        pub group_changes: U64,
        pub state @ 32: u8,
        pub(crate) _33: [u8; 15],
    }

    /// The entries follow.
    pub struct DiscoveryLog: 1024 {
        pub generation: U64,
        pub entries: U64,
        pub(crate) _16: [u8; 1008],
    }

    pub struct DiscoveryEntry: 1024 {
        pub transport: u8,
        pub address_family: u8,
        pub subsystem_kind: u8,
        pub(crate) _3: u8,
        pub port_id: U16,
        pub controller: U16,
        pub admin_queue_size @ 8: U16,
        pub(crate) _10: [u8; 22],
        pub service @ 32: [u8; 32],
        pub(crate) _64: [u8; 192],
        pub subsystem @ 256: [u8; 256],
        pub address @ 512: [u8; 256],
        pub(crate) _768: [u8; 256],
    }

    /// What a controller says of the NVM command set.
    pub struct CommandSetLimits: 16 {
        pub(crate) _0: [u8; 3],
        /// `dmrl`: the most ranges of one deallocation.
        pub ranges @ 3: u8,
        /// `dmrsl` and `dmsl`: the most blocks of one range, and of all.
        pub range_blocks: U32,
        pub blocks @ 8: U64,
    }

    /// One range of a deallocation.
    pub struct BlockRange: 16 {
        pub hints: U32,
        pub blocks: U32,
        pub first: U64,
    }
}

/// As much of the text as fits, and then the filler.
pub(crate) fn padded<const N: usize>(text: &str, filler: u8) -> [u8; N] {
    std::array::from_fn(|at| text.as_bytes().get(at).copied().unwrap_or(filler))
}
