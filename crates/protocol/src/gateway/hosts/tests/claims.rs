//! A claim whose caller has gone fences nobody who came later.

use super::grants::{DONE, NEW_PROCESS, refused};
use super::*;
use crate::types::fence::Fenced;

#[test]
fn a_claim_that_was_held_up_replaces_a_later_writer_only_if_its_caller_still_waits() {
    // So many of its questions are answered before it is held up.
    for (answered, has_gone) in [(0, true), (1, true), (0, false), (1, false)] {
        for is_claimed in [true, false] {
            let mut fixture = Fixture::new(Access::Auto);
            fixture.is_served = false;
            let id = fixture.connect(Identity::Claim {
                seat: None,
                terms: ClaimTerms::by_hand(false, true),
                is_remote: false,
            });
            for _ in 0..answered {
                let (tag, command) = fixture.unanswered.remove(0);
                let result = fixture.judge(command);
                fixture.finish(tag, result);
            }
            let held_up = std::mem::take(&mut fixture.unanswered);
            if has_gone {
                fixture.tell(id, HostEvent::Gone { answered: false });
            }
            fixture.is_served = true;
            let identity = if is_claimed { fixture.claim() } else { NEW_PROCESS };
            let later = fixture.connect(identity);
            assert_eq!(fixture.write(later), DONE);
            fixture.unanswered = held_up;
            fixture.settle();
            assert_eq!(
                fixture.write(later),
                if has_gone { DONE } else { refused(Fenced::Replaced) }
            );
            assert_eq!(fixture.socket(id).greeting.unwrap().is_ok(), !has_gone);
        }
    }
}

#[test]
fn a_claim_whose_caller_has_died_unnoticed_fences_no_later_guest() {
    let mut fixture = Fixture::new(Access::Auto);
    fixture.is_served = false;
    let id = fixture.connect(Identity::Claim {
        seat: None,
        terms: ClaimTerms::by_hand(false, true),
        is_remote: true,
    });
    fixture.wait(Duration::from_secs(2));
    // The caller's machine dies here, so its close never arrives.
    let held_up = std::mem::take(&mut fixture.unanswered);
    fixture.is_served = true;
    let later = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write(later), DONE);
    fixture.unanswered = held_up;
    fixture.settle();
    assert_eq!(fixture.write(later), DONE, "the later guest has been fenced");
    assert_eq!(fixture.socket(id).greeting, Some(Err(Failure::Held)));
}
