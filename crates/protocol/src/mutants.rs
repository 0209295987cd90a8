//! Deliberate bugs, which prove that the simulator's checks can fail.
//!
//! They exist only where debug assertions do. In a release build [`active`] is the constant
//! `false` and there is no switch. Each is off because it breaks a promise, and has no other gain to
//! measure. Turn one on, with the simulator's `--bug`, only to see that a check catches it. See
//! `journal/simulator-checks.md`.

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mutant {
    /// A member calls entries durable as soon as it has queued them for its journal.
    AckBeforeSync,
    /// An entry commits without waiting for the other members.
    CommitAlone,
    /// A member accepts a configuration without waiting out the leases that it gave.
    SkipLeaseWait,
    /// A leader serves without checking its leases.
    IgnoreLeases,
    /// A survivor serves without a lease from the witness or the other site.
    ServeIsolated,
    /// A read does not wait for the entries that overlap it.
    ReadPastTail,
    /// A sequencer logs the newest version that it knows, before that is in force.
    SwitchUnasked,
    /// A request that is in the log twice is applied twice.
    ApplyRetryTwice,
    /// A write is numbered however late it arrives.
    IgnoreExpiry,
    /// A write that has not expired by the nodes' clocks may land on any other. `IgnoreExpiry` includes this.
    ExpireByClockAlone,
    /// The sequencer logs a write beneath others before their gateways have answered, and only holds its commit back.
    LogBeforeTheAnswer,
    /// A gateway says yes to every question about a write, which shows only that it is alive.
    EchoIsYes,
    /// A gateway confirms a cover whose host it has only seen lately, and which may have left since.
    CoverUnchecked,
    /// A write leaves out the sectors of one that was refused, or was a repeat.
    IgnoreVoidCover,
    /// A member remembers a write only once it is logged, and not while it waits or is forwarded.
    NoteOnlyLoggedWrites,
    /// A write goes beneath a confirmed rival although an unconfirmed one has overwritten that.
    AnyRivalIsACover,
    /// A write that has its answers passes one that overlaps it and was admitted earlier.
    PassWaitingWrites,
    /// A write of a volume's new holder goes beneath one of the former holder.
    LeaveOutAcrossTakeover,
    /// A write is accepted although a new connection has changed the stamp since its host was seen.
    IgnoreStamp,
    /// A host's write lands although another of its paths has written there since its mark.
    IgnoreMark,
    /// A host sends its data with the command, so their arrival shows nothing. The simulator's host does this.
    SendUnasked,
    /// A write gets its mark only when its data has come.
    MarkOnArrival,
    /// A write that is no longer listed counts against no mark.
    ForgetWithoutFloor,
    /// A gateway sends a late write again with a newer mark.
    RenewMark,
    /// A mark lies beyond what is known to be committed.
    MarkUncommitted,
    /// A host that has been preempted, and registers again, revives the writes that were to be aborted.
    AbortWithoutFloor,
    /// A host's attachment gets a new grant once its first has ended.
    ReviveHost,
    /// A host of a site that is held gets a new path through the other site.
    IgnoreHostsSite,
    /// A write is accepted although its attachment has been revoked.
    IgnoreRevocation,
    /// The revocations of an old catalog replace those in the log.
    ReviveAttachment,
    /// A grant that has been replaced in its seat writes on.
    SpareFormerWriter,
    /// A grant's new path does not end its earlier ones.
    KeepOldPath,
    /// A claimed grant may be shown by several hosts.
    ShareGrant,
    /// A process takes a seat although another has written since it began to read.
    TakeAfterStaleRead,
    /// A process takes a seat without giving a connected holder the time to write.
    TakeWithoutWaiting,
    /// A process whose grant is issued after an outage counts as having connected only then.
    ForgetArrival,
    /// A claimed name that is shown again counts as connected only once it writes.
    LockOnlyByWriting,
    /// An occupant counts as lost although its gateway has answered for it.
    IgnorePresence,
    /// A guest's start displaces any other guest.
    IgnoreOwner,
    /// A handover does not wait for its source to end.
    HandOverEarly,
    /// Saved memory is restored whoever has written since.
    RestoreStaleMemory,
    /// A shared volume's member goes on after it has lost a split.
    IgnoreSplit,
    /// A gateway that starts reports a cut, although it has had none.
    InventCut,
    /// A shared volume's member is kept out when the other site has lost a split.
    DoubtWinner,
    /// An anonymous client writes whoever holds the volume.
    AnonymousBypass,
    /// A grant works again once its host, which was detached, is attached again.
    ReviveGrant,
    /// Grants and connections outlive a promotion that loses writes.
    OutlivePromotion,
    /// A read is served whatever its token.
    ReadUnchecked,
    /// A release that arrives late empties the seat of a later holder.
    ReleaseAnyHolder,
    /// A write that a host sends again by a new path lands on another host's.
    ApplyResend,
    /// The writes that a log has no room for leave no outline.
    ForgetOutline,
    /// A gateway has the log forget writes whose replies its host has not read.
    ForgetUnread,
    /// A gateway does not tell the log that one of a path's connections has been lost.
    HideLostConnection,
    /// A gateway does not tell the log that a registered host will send a write again.
    HideFailedWrite,
    /// A gateway says that a registered host still has its path, and does not wait for the host to show that.
    AssumePathHeld,
    /// A registered host's write is cut into parts, so that a bounce can leave some of them in place.
    CutHostWrite,
    /// A command that has waited in its gateway through a preemption with abort gets a mark from after that.
    RenewWaitingMark,
    /// A write goes beneath one that may be a repeat.
    CoverByRepeat,
    /// A gateway acknowledges a write that the log has refused as a possible repeat.
    AcknowledgeDoubt,
    /// A request from one run of a gateway erases the history of its other runs.
    ForgetOtherRuns,
    /// A leader acknowledges a write that the log has refused.
    AcknowledgeRefused,
    /// Resync writes into the image instead of the staged layer.
    ResyncInPlace,
    /// A block written while its chunk is in flight is taken for copied.
    ForgetRedirtied,
    /// A copy that is out asks for the group and is given it.
    JoinerClaims,
    /// A restarted node takes its own disk on trust.
    TrustOwnDisk,
    /// A node follows a layout without checking it.
    FollowInvalidLayout,
    /// A node deletes a group that has volumes which the order does not name.
    DeleteLiveGroup,
    /// A new term decides with too few promises.
    SkipPromises,
    /// A joiner is sealed before the other members have been asked for what it was sent as lost.
    SealInDoubt,
    /// A witness keeps the shards' progress only in memory.
    UnsavedProgress,
    /// A promotion takes an image that has been rolled back without saying so.
    TrustOldCandidate,
    /// A promotion overlooks that a copy had been omitted before it was removed.
    PromoteOmitted,
    /// A member has room to repair only one block in each step of the scrub, and drops the rest.
    DropRepairs,
    /// A copy that is out frees a deleted volume, and goes on listing it.
    DropUnmarked,
    /// A leader goes on sending data to a member whose disk is full.
    FillReserve,
    /// A path or disk that does too little is never taken to have failed.
    IgnoreDeficit,
    /// Each run of the journal takes the last one's salt plus one, and replay accepts batches that overlap.
    PredictableSalt,
    /// Recovery takes the first copy of the checkpoint for the current one, without checking.
    TrustFirstCheckpoint,
    /// Recovery does not check that the journal and the checkpoint belong together.
    IgnoreSuperblock,
    /// A copy that a promotion left out saves nothing of what a resync replaces.
    DiscardDiverged,
    /// Only a survivor saves its diverged data, and not the other members that a promotion left out.
    ForgetDeposed,
    /// A witness ignores the configurations that the manager tells it of.
    IgnoreRecall,
    /// A witness that has started decides before the manager has had time to answer.
    SkipRecallWait,
    /// A witness that comes back within reach never takes over from a standby that has failed.
    StayDeposed,
    /// Data counts as lost after one failed read.
    GiveUpReadAtOnce,
    /// Recovery does not compare the journal with the file that names its last durable record.
    IgnoreJournalEnd,
    /// Blocks and index pages are guarded by CRC-32C.
    LinearChecksum,
    /// A copy whose recovery reported damage does not ask for a pass of the scrub.
    SkipRescrub,
    /// One of four members goes on alone, although a new term may do without any one of them.
    LoneSurvivorOfFour,
    /// A standby witness does without a member that is still in the other witness's term.
    StandbySkipsMember,
    /// A standby takes the other witness's proposal for void on the word of one node that has restarted.
    StandbyVoidsOnOneWord,
    /// A witness makes another's proposal active, and leaves no record of that at its members.
    InheritUnrecorded,
    /// A standby relies on a promise that was made before the other members made theirs.
    RelyOnEarlyPromise,
    /// Both `StandbyVoidsOnOneWord` and `RelyOnEarlyPromise`, so that a witness voids a proposal on a
    /// denial that is older than the proposal.
    VoidOnEarlyDenial,
    /// A witness inherits a proposal although a rival may have taken over since it got its promises.
    InheritOnEarlyPromise,
    /// A witness prefers a later proposal to an earlier one that has been inherited since.
    PreferLaterEpoch,
    /// A term does not wait for a witness that may have let the members that have restarted go on alone.
    IgnoreFormerWitness,
    /// The same, but only if those members are the joiners of a proposal that the term inherits.
    IgnoreForgetfulJoiner,
    /// The same, but only if two copies that have restarted deny the proposal.
    IgnoreDeniedProposal,
    /// A term drops an admission on a report that its joiner made before the admission was proposed.
    VoidOnJoinersEarlyDenial,
    /// A witness with an empty disk drops an admission on the word of a joiner with an empty disk.
    BelieveEmptyJoiner,
    /// A witness releases the members from a term in which it has already acted.
    AbandonUsedTerm,
    /// A witness tells a member what is active, and then still counts what its last run accepted.
    KeepOldAcceptance,
    /// A copy leaves its report with a standby although its own witness decides again.
    KeepReportAtStandby,
    /// A term believes a trusted member although a peer has last met another run of its node.
    IgnoreOtherRun,
    /// A site that has lost one copy of a shard never gets its second member from the other site.
    KeepQuorumInSite,
    /// A promotion takes a joiner that has given up its seal for one that has its admitted image.
    PromoteUnsealed,
    /// The members set aside a proposal that leaves the shard to one site.
    SetAsideSplit,
    /// The members set aside a proposal that keeps only two of four.
    SetAsidePair,
    /// A member sets aside a proposal that has replaced another.
    SetAsideSecond,
    /// The members set aside an admission while its joiner is still sealed.
    SetAsideSealed,
    /// The members set aside an admission on the word of a joiner that has restarted since it was proposed.
    SetAsideForgotten,
    /// Members that have set a proposal aside confirm the configuration of one that has restarted.
    ConfirmBesideProposal,
    /// A member that has set a proposal aside comes under it without waiting out the leases that it gave since.
    LearnWithoutLeaseWait,
    /// A witness proposes a removal without having tested its disk since the trouble began.
    ProposeUnprobed,
    /// A restarted member with no sibling believes its own disk while the other site is silent.
    TrustLoneDisk,
    /// Three members go on without the fourth, although its log does not say that they may.
    OmitWithoutConsent,
    /// Three members go on without waiting out the leases that they gave to the fourth.
    OmitWithoutLeaseWait,
    /// A view that may omit a member is numbered from the logs alone, with no promises.
    ReuseViewNumber,
    /// The witness leaves a shard to a member that may have been omitted.
    KeepOmitted,
    /// A restarted member is vouched for by one peer that may have been omitted.
    TrustOmitted,
    /// With no witness, one peer is enough to confirm a restarted member's configuration.
    ConfirmByOnePeer,
    /// A restarted member omits a peer that may have accepted a proposal with it.
    OmitUnheard,
    /// An untrusted copy keeps a confirmation from before its latest promise.
    KeepOldConfirmation,
    /// An untrusted copy keeps a confirmation although a member has met another run of its node.
    KeepConfirmationAfterOtherRun,
    /// A member accepts a proposal that the only other member may have accepted and forgotten.
    AcceptForgottenProposal,
    /// A health check or a proposal goes on although a member has restarted.
    PollAcrossRestart,
    /// A promotion takes a member that is being resynced for one that is current.
    PromoteResigned,
    /// A promotion takes the best images at hand, whichever its order names.
    IgnorePreview,
    /// A witness calls a member current although another witness may have removed it.
    VouchForOtherWitness,
    /// A survivor does not count the writes that were under way at the split as being at risk.
    ForgetWritesInDoubt,
    /// A survivor commits an entry before any other process has saved its position.
    CommitUnrecorded,
    /// A survivor has a stale copy save its position, although no witness knows that it may.
    UseUnlistedRecorder,
    /// A survivor that has restarted does not wait for the witnesses other than its own.
    HearOneWitness,
    /// A read is answered on a lease from before it arrived, which a stopped clock prolongs.
    ReadOnLease,
    /// A local read is answered on a lease that has run out by its gateway's clock.
    IgnoreGatewaysClock,
    /// A promoted copy applies the writes that it logged after the others had gone on without it.
    KeepLateWrites,
    /// A group that needs both sites takes writes at each until their leases run out after a cut.
    WriteCrossedOnLease,
    /// Two restarted members of one site vouch for each other while the other site is silent.
    TrustSibling,
    /// A group that needs both sites serves at each with only the witness's lease.
    ServeCrossedInSplit,
    /// A group that needs both sites serves with only another shard's lease, which no promotion ends.
    ServeCrossedAfterPromotion,
    /// A shard is admitted ahead of the rest of its site, which spoils that site's ordered image.
    AdmitPartOfSite,
    /// A group that needs both sites takes writes, which spoils each site's ordered image.
    WriteWithComplements,
    /// A lane is removed without the others of its disk.
    RemoveLaneAlone,
    /// A lane is admitted without the others of its disk.
    AdmitLaneAlone,
    /// A lane that has restarted serves before the others of its disk are trusted.
    TrustLaneAlone,
    /// Two lanes of one disk are enough to show that a proposal is void.
    VoidOnOneDisk,
    /// A shard goes on numbering writes while it is held for a snapshot.
    TakeWithoutHold,
    /// A shard takes a snapshot although its hold has run out.
    TakeAfterHold,
    /// A snapshot leaves a volume's dirty blocks with the volume.
    ResyncOnlyVolumes,
    /// A snapshot's dirty blocks are dropped when it is deleted.
    ForgetDeletedLayer,
    /// A source goes on with its attempt after a snapshot has been taken or deleted.
    ResyncAcrossSnapshot,
    /// The scrub leaves out the snapshots' layers.
    ScrubOnlyVolumes,
    /// A snapshot's id is that of its order, so that two tries share it.
    IdFromOrder,
    /// A shard commits a rollback without the others' votes.
    RollBackAlone,
    /// A shard that has prepared a rollback goes on serving.
    ServeWhilePrepared,
    /// A write does not end the date for which a rollback was ordered.
    KeepDateAfterWrite,
    /// A rollback ends no token.
    OutliveRollback,
    /// A rollback that is given up ends every token.
    EndOnAbort,
    /// A rollback leaves the dirty maps as they are.
    ResyncMissesRollback,
    /// So does a clone.
    ResyncMissesClone,
    /// So does the loss of a clone's origin.
    ResyncMissesOrphan,
    /// A layout deletes what a clone was made from, while one site lacks the clone. The joiner is short of room,
    /// since it would otherwise keep the origin of its own accord.
    DeleteClonesOrigin,
    /// The same for a rollback.
    DeleteRollbacksTarget,
    /// A group that holds writes carries out a rollback.
    RollBackWithComplements,
    /// A joiner does not search its snapshots for the blocks that its source has lost.
    SearchOnlyVolumes,
    /// A snapshot makes a dirty log forget which sectors of a block have been written.
    ForgetSectorsAtSnapshot,
}

impl Mutant {
    pub const ALL: &[Mutant] = &[
        Mutant::AckBeforeSync,
        Mutant::LockOnlyByWriting,
        Mutant::HandOverEarly,
        Mutant::CommitAlone,
        Mutant::SkipLeaseWait,
        Mutant::IgnoreLeases,
        Mutant::ServeIsolated,
        Mutant::ReadPastTail,
        Mutant::SwitchUnasked,
        Mutant::ApplyRetryTwice,
        Mutant::IgnoreExpiry,
        Mutant::ExpireByClockAlone,
        Mutant::EchoIsYes,
        Mutant::IgnoreVoidCover,
        Mutant::NoteOnlyLoggedWrites,
        Mutant::PassWaitingWrites,
        Mutant::IgnoreStamp,
        Mutant::IgnoreMark,
        Mutant::SendUnasked,
        Mutant::MarkOnArrival,
        Mutant::RenewMark,
        Mutant::MarkUncommitted,
        Mutant::ReviveHost,
        Mutant::IgnoreHostsSite,
        Mutant::InventCut,
        Mutant::DoubtWinner,
        Mutant::IgnoreRevocation,
        Mutant::ReviveAttachment,
        Mutant::SpareFormerWriter,
        Mutant::KeepOldPath,
        Mutant::TakeAfterStaleRead,
        Mutant::AnonymousBypass,
        Mutant::OutlivePromotion,
        Mutant::ReadUnchecked,
        Mutant::AcknowledgeRefused,
        Mutant::ResyncInPlace,
        Mutant::ForgetRedirtied,
        Mutant::JoinerClaims,
        Mutant::TrustOwnDisk,
        Mutant::FollowInvalidLayout,
        Mutant::DeleteLiveGroup,
        Mutant::SkipPromises,
        Mutant::SealInDoubt,
        Mutant::UnsavedProgress,
        Mutant::TrustOldCandidate,
        Mutant::PromoteOmitted,
        Mutant::DropRepairs,
        Mutant::DropUnmarked,
        Mutant::FillReserve,
        Mutant::IgnoreDeficit,
        Mutant::PredictableSalt,
        Mutant::TrustFirstCheckpoint,
        Mutant::IgnoreSuperblock,
        Mutant::DiscardDiverged,
        Mutant::ForgetDeposed,
        Mutant::IgnoreRecall,
        Mutant::SkipRecallWait,
        Mutant::StayDeposed,
        Mutant::GiveUpReadAtOnce,
        Mutant::IgnoreJournalEnd,
        Mutant::LinearChecksum,
        Mutant::SkipRescrub,
        Mutant::LoneSurvivorOfFour,
        Mutant::StandbySkipsMember,
        Mutant::TrustLoneDisk,
        Mutant::OmitWithoutConsent,
        Mutant::OmitWithoutLeaseWait,
        Mutant::ReuseViewNumber,
        Mutant::KeepOmitted,
        Mutant::TrustOmitted,
        Mutant::TrustSibling,
        Mutant::WriteCrossedOnLease,
        Mutant::ReadOnLease,
        Mutant::KeepLateWrites,
        Mutant::HearOneWitness,
        Mutant::UseUnlistedRecorder,
        Mutant::CommitUnrecorded,
        Mutant::ForgetWritesInDoubt,
        Mutant::VouchForOtherWitness,
        Mutant::PromoteResigned,
        Mutant::IgnorePreview,
        Mutant::ServeCrossedInSplit,
        Mutant::ServeCrossedAfterPromotion,
        Mutant::AdmitPartOfSite,
        Mutant::WriteWithComplements,
        Mutant::RemoveLaneAlone,
        Mutant::AdmitLaneAlone,
        Mutant::TrustLaneAlone,
        Mutant::TakeWithoutHold,
        Mutant::TakeAfterHold,
        Mutant::ResyncOnlyVolumes,
        Mutant::ForgetDeletedLayer,
        Mutant::ResyncAcrossSnapshot,
        Mutant::ScrubOnlyVolumes,
        Mutant::IdFromOrder,
        Mutant::RollBackAlone,
        Mutant::ServeWhilePrepared,
        Mutant::KeepDateAfterWrite,
        Mutant::OutliveRollback,
        Mutant::EndOnAbort,
        Mutant::ResyncMissesRollback,
        Mutant::ResyncMissesClone,
        Mutant::ResyncMissesOrphan,
        Mutant::DeleteClonesOrigin,
        Mutant::DeleteRollbacksTarget,
        Mutant::RollBackWithComplements,
        Mutant::SearchOnlyVolumes,
        Mutant::ForgetSectorsAtSnapshot,
    ];
}

#[cfg(debug_assertions)]
thread_local! {
    static PLANTED: std::cell::Cell<[Option<Mutant>; 3]> = const { std::cell::Cell::new([None; 3]) };
}

/// Plants a bug in every machine that this thread drives, or removes it.
#[cfg(debug_assertions)]
pub fn plant(bug: Option<Mutant>) {
    plant_all(bug.as_slice());
}

/// The same for up to three bugs, where each of several rules prevents a history.
#[cfg(debug_assertions)]
pub fn plant_all(bugs: &[Mutant]) {
    assert!(bugs.len() <= PLANTED.get().len());
    PLANTED.set(std::array::from_fn(|at| bugs.get(at).copied()));
}

#[cfg(debug_assertions)]
pub fn active(bug: Mutant) -> bool {
    PLANTED.get().contains(&Some(bug))
}

#[cfg(not(debug_assertions))]
pub const fn active(_: Mutant) -> bool {
    false
}
