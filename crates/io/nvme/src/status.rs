//! How a command has ended.

use std::fmt;

/// The status of a completion: its type, its code, and whether a retry is useless.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Status(pub u16);

const DO_NOT_RETRY: u16 = 0x4000;

macro_rules! statuses {
    ($($(#[$about:meta])* $name:ident = $value:expr;)*) => {
        impl Status {
            $($(#[$about])* pub const $name: Status = Status($value);)*
        }

        impl fmt::Debug for Status {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                match *self {
                    $(Status::$name => f.write_str(stringify!($name)),)*
                    Status(other) => write!(f, "{other:#06x}"),
                }
            }
        }
    };
}

statuses! {
    SUCCESS = 0;
    INVALID_OPCODE = 0x001 | DO_NOT_RETRY;
    INVALID_FIELD = 0x002 | DO_NOT_RETRY;
    INTERNAL_ERROR = 0x006 | DO_NOT_RETRY;
    ABORTED = 0x007;
    INVALID_NAMESPACE = 0x00b | DO_NOT_RETRY;
    OUT_OF_SEQUENCE = 0x00c | DO_NOT_RETRY;
    INVALID_DATA_LENGTH = 0x00f | DO_NOT_RETRY;
    INVALID_DESCRIPTOR = 0x011 | DO_NOT_RETRY;
    HOST_ID_INCONSISTENT = 0x018 | DO_NOT_RETRY;
    INVALID_KEEP_ALIVE = 0x01a | DO_NOT_RETRY;
    WRITE_PROTECTED = 0x020 | DO_NOT_RETRY;
    /// The data has failed its digest.
    TRANSIENT_TRANSPORT_ERROR = 0x022;
    OUT_OF_RANGE = 0x080 | DO_NOT_RETRY;
    CAPACITY_EXCEEDED = 0x081 | DO_NOT_RETRY;
    RESERVATION_CONFLICT = 0x083 | DO_NOT_RETRY;
    TOO_MANY_EVENT_REQUESTS = 0x105 | DO_NOT_RETRY;
    INVALID_LOG_PAGE = 0x109 | DO_NOT_RETRY;
    FEATURE_NOT_SAVEABLE = 0x10d | DO_NOT_RETRY;
    FEATURE_NOT_CHANGEABLE = 0x10e | DO_NOT_RETRY;
    CONNECT_INCOMPATIBLE_FORMAT = 0x180 | DO_NOT_RETRY;
    CONNECT_BUSY = 0x181;
    CONNECT_INVALID_PARAMETER = 0x182 | DO_NOT_RETRY;
    CONNECT_INVALID_HOST = 0x184 | DO_NOT_RETRY;
    SIZE_LIMIT_EXCEEDED = 0x183 | DO_NOT_RETRY;
    AUTHENTICATION_REQUIRED = 0x191 | DO_NOT_RETRY;
    UNRECOVERED_READ_ERROR = 0x281 | DO_NOT_RETRY;
    /// A host with multipath sends the command again, by any path.
    PATH_ERROR = 0x300;
    /// It sends the command by another path, and reads this one's state.
    PATH_INACCESSIBLE = 0x302;
}
