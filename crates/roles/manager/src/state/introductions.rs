//! What each gateway has said of itself. See [`Introduction`].

use twinsite_api::sync::wire::RunId;
use twinsite_api::sync::{AnonymousWrites, Introduction};
use twinsite_protocol::types::ids::{GatewayId, Peer};

use super::State;

pub(crate) struct Introduced {
    /// The first run that the deployment has heard, if this manager has heard that.
    first_run: Option<RunId>,
    anonymous_writes: AnonymousWrites,
}

impl State {
    /// Says whether an earlier run of the gateway has been heard. Release 0.4 makes no introduction.
    pub(crate) fn hear_introduction(
        &mut self,
        (id, name): (GatewayId, &str),
        introduction: Option<Introduction>,
    ) -> bool {
        let run = introduction.map(|it| it.run);
        let first_run = match self.introductions.get(&id) {
            Some(known) => known.first_run,
            None => run.filter(|_| !self.saved_gateways.contains_key(name)),
        };
        let anonymous_writes = introduction.map(|it| it.anonymous_writes).unwrap_or_default();
        self.introductions.insert(id, Introduced { first_run, anonymous_writes });
        run != first_run
    }

    /// The names of the gateways whose last word on anonymous writes was this.
    pub(crate) fn gateways_with(&self, anonymous_writes: AnonymousWrites) -> Vec<String> {
        let those =
            self.introductions.iter().filter(|it| it.1.anonymous_writes == anonymous_writes);
        those.map(|(id, _)| self.name_of(Peer::Gateway(*id))).collect()
    }
}
