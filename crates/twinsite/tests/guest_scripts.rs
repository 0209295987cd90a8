//! Runs each script of `checks/guests/` on the Unix socket, and with grants over TCP.

use std::process::Command;

use twinsite_audit::cores::Cores;

fn expect_no_harm(name: &str, guests: &str) {
    let script = format!("{}/../../checks/guests/{name}.py", env!("CARGO_MANIFEST_DIR"));
    let (_cores, labs) = (Cores::take_for_story().unwrap(), tempfile::tempdir().unwrap());
    let output = Command::new("timeout")
        .args(["300", "python3", "-B", &script, env!("CARGO_BIN_EXE_twinsite")])
        .env("LAB_ROOT", labs.path())
        .env("GUESTS", guests)
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
}

macro_rules! scripts {
    ($($name:ident,)*) => {
        $(
            mod $name {
                #[test]
                fn on_the_socket() {
                    super::expect_no_harm(stringify!($name), "socket");
                }

                #[test]
                fn over_tcp() {
                    super::expect_no_harm(stringify!($name), "tcp");
                }
            }
        )*
    };
}

scripts! {
    frozen_host_writes_late,
    guest_runs_on_through_a_promotion,
    many_lost_clients_bar_no_guest,
    reconnects_to_another_volume,
    replaced_client_reconnects,
    resent_write_applied_twice,
    restart_needs_the_manager,
    takeover_comes_after_recovery,
    two_guests_behind_one_address,
    write_outlives_its_detachment,
}
