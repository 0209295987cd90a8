//! The errors that the API returns. Each message tells the operator what to do next.

use twinsite_api::Name;
use twinsite_api::admin::Preference;
use twinsite_protocol::types::extent::{SECTOR, VOLUME_SIZE_MAX};
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::witness::PromotionRefused;

use crate::catalog::CatalogError;
use crate::ops::host_sets::HOSTS_MAX;
use crate::ops::resync::CAP_MIN;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error("this listener wants the header `Authorization: Bearer TOKEN`, with the right token")]
    NoToken,
    #[error("volume {volume} is not attached to {host}; `twinsite volume list` shows its hosts")]
    NotAttached { volume: Name, host: Name },
    #[error("there is no host set called {0}; `twinsite hosts add {0} HOST` makes it")]
    NoSuchHostSet(Name),
    #[error("{host} is not in host set {set}; `twinsite hosts list` shows who is")]
    NotInHostSet { set: Name, host: Name },
    #[error(
        "no gateway called {0} has been heard; if that is the name in a client's certificate, or of \
         a gateway that has yet to start, add --unheard"
    )]
    UnheardHost(Name),
    #[error(
        "no gateway is called {host}; did you mean {gateway}? If the name is right, add --unheard"
    )]
    MisspeltHost { host: Name, gateway: String },
    #[error("a host set has at most {HOSTS_MAX} hosts")]
    TooManyHosts,
    #[error(
        "groups are attached to host set {0}; run `twinsite group detach --all --hosts {0}` first"
    )]
    HostSetInUse(Name),
    #[error("no host {0} is registered; see `twinsite hosts list`")]
    NoSuchHost(Name),
    #[error("host {host} cannot be registered: {why}")]
    CannotRegister { host: Name, why: String },
    #[error("host {host} {how} first")]
    HostInUse { host: Name, how: String },
    #[error("{caller} may not {act}")]
    Forbidden { caller: twinsite_identity::Identity, act: &'static str },
    #[error("this credential may only look; repeat the command with an admin's")]
    MayOnlyLook,
    #[error(
        "an operator may not purge, promote, export, issue credentials, change the deployment or settle \
         another's command; repeat the command with an admin's credential"
    )]
    AdminRequired,
    #[error("this credential is limited to the groups {0}, and the request reaches beyond them")]
    BeyondReach(String),
    #[error("that is not the id of a command; the error of one whose outcome is unknown names it")]
    NoSuchCommand,
    #[error(
        "this request has changed nothing, because its ticket has lapsed or is another manager's; \
         send it again with a new one"
    )]
    TicketLapsed,
    #[error("this id has been used or settled; `twinsite command settle` says what became of it")]
    TicketUsed,
    #[error("this credential holds too many unused tickets; wait until some have lapsed")]
    TooManyTickets,
    #[error("nothing was changed, because `twinsite command settle` has made the command void")]
    MadeVoid,
    #[error("{0}")]
    Malformed(String),
    #[error(
        "volume {volume} cannot have {size} bytes: a size is a multiple of {SECTOR} bytes, \
         from {SECTOR} up to {} TiB",
        VOLUME_SIZE_MAX >> 40
    )]
    BadSize { volume: Name, size: u64 },
    #[error(
        "a group has 1 or 2 copies per site, and at least 1 shard and at most {}",
        twinsite_protocol::types::layout::SHARDS_MAX
    )]
    BadShape,
    #[error("volume {0} is listed twice; give each volume one row")]
    RepeatedRow(Name),
    #[error(
        "a row says that group {group} prefers {row}, but it prefers {prefer}; correct the row"
    )]
    MixedPreference { group: Name, row: Preference, prefer: Preference },
    #[error("promotion loses acknowledged writes, so it needs --accept-data-loss")]
    LossNotAccepted,
    #[error("a cap is at least {} KiB/s; `twinsite resync pause` stops resync", CAP_MIN >> 10)]
    CapTooLow,
    #[error("a share is from 1% to 90% of the link")]
    BadShare,
    #[error("the link's rate is at least {} KiB/s", CAP_MIN >> 10)]
    LinkTooSlow,
    #[error("a scrub period must be between a second and ten years")]
    BadScrubPeriod,
    #[error("a limit on bandwidth must be at least 1MiB/s")]
    LimitTooLow,
    #[error("give requests_per_second, bytes_per_second or both")]
    NoRateNamed,

    #[error("there is no group {0}; `twinsite group list` shows those there are")]
    NoSuchGroup(Name),
    #[error("there is no volume {0}; `twinsite volume list` shows those there are")]
    NoSuchVolume(Name),
    #[error("there is no node {0}; `twinsite node list` shows those there are")]
    NoSuchNode(Name),
    #[error("there is no gateway {0}; `twinsite status` names those that are silent")]
    NoSuchGateway(Name),
    #[error("gateway {0} is still in use; stop it, and detach its volumes")]
    GatewayInUse(Name),

    #[error(
        "no process, machine or site is called {0}; give a name from `twinsite status --json`, or a, b or witness"
    )]
    NoSuchProcess(String),
    #[error(
        "nothing was changed: {0} could stop; first end the other maintenance, and see that \
         `twinsite wait in-sync` and `twinsite wait witness` pass and that `twinsite status` names no \
         full or failing disk, or take out less at once"
    )]
    MaintenanceWouldStop(String),
    #[error(
        "nothing was changed: the certificate of {0} has expired, so a process that is stopped could \
         not connect again; renew it first"
    )]
    ExpiredBeforeMaintenance(String),
    #[error("the maintenance goes on, because {0}; repeat this later, or add --now")]
    NotBack(String),
    #[error(
        "nothing was changed: this needs group {group} in sync, with a witness ({reason}); try again \
         after `twinsite wait settled` and `twinsite wait witness`"
    )]
    Unsettled { group: Name, reason: String },
    #[error(
        "nothing was changed: group {group} is on a full, slow or failing disk at site {site}; see \
         `twinsite status`"
    )]
    UnfitSite { group: Name, site: Site },
    #[error(
        "nothing was changed: site {site} has no further node in service with room for a copy of \
         group {group}{kind}; add one, or see `twinsite capacity`"
    )]
    NoNodeForCopy { group: Name, site: Site, kind: &'static str },

    #[error("group {0} already exists; choose another name")]
    GroupExists(Name),
    #[error("volume {volume} already exists, in group {group}; choose another name")]
    VolumeExists { volume: Name, group: Name },
    #[error("group {0} is still being created; try again in a moment")]
    StillBeingCreated(Name),
    #[error("volume {0} is being deleted; `twinsite volume list` shows when it has gone")]
    BeingDeleted(Name),
    #[error(
        "group {group} still has {volumes} volume(s); delete them first \
         (`twinsite volume list --group {group}` shows them)"
    )]
    GroupNotEmpty { group: Name, volumes: usize },
    #[error(
        "the nodes of group {0} hold volumes that the catalog does not list, so the catalog is \
         out of date; restore the newest backup, and take in whatever it lacks with \
         `twinsite catalog adopt`"
    )]
    UnlistedVolumes(Name),
    #[error(
        "{groups} group(s) and {volumes} volume(s) were adopted, but group {group} could not be; \
         start its nodes, or `twinsite node add` those that the catalog has forgotten, and repeat \
         the command. If they and the gateways run, another group may claim one of its volumes: add \
         `--ignore-contested`, which erases nothing"
    )]
    NotAdopted { groups: usize, volumes: usize, group: Name },
    #[error(
        "group {0} was last on one site, and nobody can tell whether the other has been promoted \
         since; restore a backup, or start the other site's nodes. If both are lost, use `twinsite \
         witness vouch` on the witness's machine, and repeat the command"
    )]
    UnvouchedSurvivor(Name),
    #[error(
        "a gateway serves another volume as {0}, which the catalog has forgotten or lists under its \
         id; choose another name, or start the nodes that are down and restore the newest backup"
    )]
    NameAtGateway(Name),
    #[error(
        "group {group} has not committed the renaming of volume {volume}, so a gateway may still \
         serve it as {name}; choose another name, or try again once that group serves"
    )]
    NameNotYetFree { name: Name, volume: Name, group: Name },
    #[error(
        "no gateway has reported since this manager started, and the nodes' reports do not show \
         that the name is unused; start a gateway"
    )]
    NamesUnknown,
    #[error(
        "no gateway that has reported knows the former name of {0}, so a gateway that is down may \
         serve it under this name; start that gateway, or restore a backup. If no such gateway will \
         return with its folder, run `twinsite catalog adopt --give-up-names`"
    )]
    NameLost(Name),
    #[error(
        "{0} has not reported since this manager started, and may hold a volume of that name which \
         the catalog has forgotten; start it, or if it is gone for good, promote its groups that \
         are down, or remove it"
    )]
    NamesUnheard(String),
    #[error("volume {volume} has {size} bytes, and volumes never shrink; give a larger size")]
    Shrink { volume: Name, size: u64 },
    #[error(
        "each copy of each shard needs a node of its own, which is {needed} in site {site}, but \
         it has {configured}; add nodes, wait for those that have just joined, or ask for fewer \
         copies or shards"
    )]
    TooFewNodes { site: Site, needed: usize, configured: usize },
    #[error(
        "new copies in site {site} go only to nodes that encrypt, of which {needed} are needed and \
         {encrypting} in service; give more nodes a master key and an empty folder"
    )]
    TooFewEncrypt { site: Site, needed: usize, encrypting: usize },
    #[error("{name} is node {id} of site {site}; a new node needs a name and an id of its own")]
    NodeExists { name: String, id: u32, site: Site },
    #[error(
        "the certificate of {name} says site {certified}, not site {listed}; run `twinsite node add \
         {name} --id {id} --site {certified}`, or issue the node a certificate for site {listed}"
    )]
    WrongSite { name: String, id: u32, listed: Site, certified: Site },
    #[error(
        "{0} has been removed, so its credential is refused; `twinsite node add` brings it back"
    )]
    NodeRemoved(String),
    #[error(
        "{node} cannot be drained: group {group} needs {needed} other node(s) in site {site}{kind}; \
         add a node first"
    )]
    NowhereToGo { node: Name, group: Name, site: Site, needed: usize, kind: &'static str },
    #[error(
        "{node} still has copies of {copies} group(s), and is not lost; run `twinsite node drain \
         {node}` and `twinsite wait settled` first"
    )]
    NodeNotEmpty { node: Name, copies: usize },
    #[error(
        "{node} keeps extents that group {group} gave up; export and discard them first, with \
         `twinsite group diverged {group}`"
    )]
    NodeKeepsDiverged { node: Name, group: Name },
    #[error(
        "{node} keeps sectors of group {group} that it has yet to read and save; let it run on a \
         mended disk, or give them up with `twinsite group diverged {group} --give-up-unsaved` \
         while it runs"
    )]
    NodeKeepsUnsaved { node: String, group: Name },
    #[error(
        "{node} may have had the order, and still reports unsaved sectors; look at `twinsite group \
         diverged {group}` before you repeat this"
    )]
    UnsavedLeft { node: String, group: Name },
    #[error(
        "{node} may have the only copy of writes that a promotion of group {group} gave up; keep \
         its disk, and start the node on it if you can, so that it saves them. If the disk is \
         gone for good, `twinsite node remove` takes --accept-data-loss"
    )]
    NodeWasLeftOut { node: Name, group: Name },
    #[error(
        "{node} may have the only current copy of group {group}, which is in service on no other \
         node; keep its disk, and see `twinsite status`. If the disk is gone for good, \
         `twinsite node remove` takes --accept-data-loss"
    )]
    NodeMayHaveOnlyCopy { node: Name, group: Name },
    #[error(
        "{node} may have the only copy of blocks that the members of group {group} cannot read; \
         keep its disk, and start the node on it if you can. If the disk is gone for good, write \
         those blocks again, or give `twinsite node remove` --accept-data-loss"
    )]
    NodeMayHaveLostBlocks { node: Name, group: Name },
    #[error(
        "this manager cannot know what {0} holds, because that node has not reported since it \
         started; keep its disk, and start the node on it once. If that disk is dead, start the node \
         on another, or remove it with --accept-data-loss once it counts as lost"
    )]
    HoldingsUnknown(Name),
    #[error(
        "{0} is running, and could become the only current copy of a group at any moment; stop it \
         first"
    )]
    NodeRunning(Name),
    #[error(
        "group {0} resumes by itself; only one created with --resume manual, or promoted from images of different moments, is ever held"
    )]
    ResumesByItself(Name),
    #[error("group {0} is already being promoted or deleted; see `twinsite status`")]
    PromotionUnderWay(Name),
    #[error(
        "nothing more was written back: a copy of group {group} is away or still saving, and may have \
         better data ({reason}); repeat this once `twinsite group diverged {group}` lists all there is"
    )]
    WriteBackTooEarly { group: Name, reason: String },
    #[error("the write-back of group {group} did not finish ({reason}); it is safe to repeat")]
    WriteBackUnfinished { group: Name, reason: String },
    #[error("the witness will not promote group {group}: {refusal}; see `twinsite status`")]
    PromotionRefused { group: Name, refusal: PromotionRefused },
    #[error(
        "nothing was changed: promotion of group {group} at site {site} would lose more than the \
         writes at risk ({consequences}); bring back a better disk, or add {flags}"
    )]
    PromotionNotAccepted { group: Name, site: Site, consequences: String, flags: String },
    #[error(
        "nothing was changed: the promotion of group {group} would no longer do what its preview \
         said; `twinsite group promote {group} --site {site}` shows what it would do now"
    )]
    PlanChanged { group: Name, site: Site },
    #[error(
        "group {group} has been promoted with the image on {node}, which the preview did not name. \
         A witness cannot refuse that until the upgrade has been finalised. Start no host before you \
         have read `twinsite group show {group}`, since the order of writes may be broken"
    )]
    PromotedOtherImages { group: Name, node: String },
    #[error(
        "nothing was changed: the promotion of group {group} would take the image on {node}, which \
         site {site} does not reach; mend that path, or promote site {}, or see what \
         --keep-newest-images would do", site.other()
    )]
    ImageUnreached { group: Name, site: Site, node: String },
    #[error(
        "nothing was changed: site {site} has no image of some shards of group {group}, and cannot \
         reach the site that has; mend the link, and the group goes on with nothing lost"
    )]
    PromotionNeedsLink { group: Name, site: Site },
    #[error(
        "nothing was deleted: each lost shard of group {0} needs a running node that holds no other \
         copy of the group; start a lost node on an empty folder, or add a node, and try again"
    )]
    NoEmptyCopy(Name),
    #[error(
        "nothing was deleted: a running node of group {0} may have an image that the witness did \
         not hear of; see that it reaches the witness, and try again"
    )]
    ImageTurnedUp(Name),
    #[error(
        "the lost volumes of group {0} have been deleted, but its empty copies have not heard so; \
         see that their nodes run, and repeat the command"
    )]
    EmptyCopyUnheard(Name),
    #[error(
        "the lost volumes of group {group} have been deleted, but the witness will not promote it: \
         {refusal}; see `twinsite status`"
    )]
    RefusedAfterDeletion { group: Name, refusal: PromotionRefused },
    #[error(
        "nothing was discarded: group {0} is resyncing, and may give up more; repeat this after \
         `twinsite wait in-sync`, or after `twinsite resync pause --group {0}`"
    )]
    StillSavingDiverged(Name),
    #[error(
        "nothing was discarded: {node} still holds a former copy of group {group}, and may give up \
         more; repeat this once `twinsite group diverged {group}` no longer says so"
    )]
    StillSavingImage { group: Name, node: String },
    #[error(
        "nothing was discarded: group {0} has blocks that no member can read, or is not in service, \
         and this may be their last copy; export it, and write or trim those blocks first"
    )]
    DivergedMayHaveLostBlocks(Name),
    #[error(
        "nothing was discarded: no export has all that {node} keeps of volume {volume}; run \
         `twinsite group diverged {group} --export DIR` first, or add --accept-data-loss"
    )]
    DivergedNotExported { group: Name, node: String, volume: Name },

    #[error(
        "nothing was created: a new group needs a witness and its nodes in each site that is up, and is waiting for \
         {missing}; bring them back and try again"
    )]
    CannotCreate { missing: String },
    #[error(
        "nothing was changed: group {group} is unavailable ({reason}); try again once it serves"
    )]
    Unavailable { group: Name, reason: String },
    #[error(
        "nothing was changed: the manager has not heard the current copies of group {0} since it \
         started, so its catalog may be out of date; try again once the group serves"
    )]
    MembersUnheard(Name),
    #[error(
        "group {group} has not committed the change to volume {volume} ({reason}); it stays \
         ordered, and takes effect once the group serves. A manager that restarts first withdraws a \
         deletion"
    )]
    Uncommitted { group: Name, volume: Name, reason: String },
    #[error(
        "the detachment of volume {volume} from {host} is recorded, but is not yet in force, so \
         writes of that host may still land: group {group} has not committed it ({reason}). It \
         takes effect once the group serves; repeat this command to wait for that"
    )]
    DetachUncommitted { group: Name, volume: Name, host: String, reason: String },
    #[error(
        "the attachment of volume {volume} is recorded, but is not yet in force: this manager has not \
         heard group {group} serve since it started. It takes effect once it does"
    )]
    AttachmentWithheld { group: Name, volume: Name },
    #[error(
        "group {group} was not promoted, because its nodes at site {site} have yet to hear which \
         hosts are fenced; start them, or let them reach the manager, and try again"
    )]
    FencesUnheard { group: Name, site: Site },
    #[error(
        "no witness answered the promotion of group {0}; start one, then see `twinsite status`"
    )]
    NoWitness(Name),
    #[error(
        "no witness answered the promotion of group {0} in time, but one may have had the order, and \
         may still carry it out; keep the last survivor off, and see `twinsite status`"
    )]
    PromotionUnanswered(Name),
    #[error(
        "group {0} has been promoted, by this command or an earlier one, although no witness said \
         so; keep the last survivor off, and see `twinsite status`"
    )]
    PromotedMeanwhile(Name),
    #[error(
        "group {group} has been promoted, but does not serve at site {site} yet ({reason}); \
         see `twinsite group show {group}`"
    )]
    PromotionUnfinished { group: Name, site: Site, reason: String },
    #[error(
        "group {0} will resume, but its nodes have not all heard so yet; see `twinsite status`"
    )]
    ResumeUnheard(Name),
    #[error(
        "group {group} still has its old preference ({reason}); the new one stays ordered, and \
         `twinsite wait in-sync` waits for it"
    )]
    PreferencePending { group: Name, reason: String },
    #[error("the copies of group {group} could not be compared ({reason}); see `twinsite status`")]
    NotCompared { group: Name, reason: String },
    #[error(
        "timed out with {count} of {total} group(s) not in sync, such as {group} ({reason}); \
         `twinsite status` says what to do"
    )]
    NotInSync { count: usize, total: usize, group: Name, reason: String },
    #[error(
        "{0} has not reported since this manager started, and may hold a group that the catalog has \
         forgotten; start it, or remove it if it is gone for good"
    )]
    GroupsUnheard(String),
    #[error("{0} keeps the diverged extents, and does not answer; try again once it does")]
    DivergedNodeSilent(String),
    #[error(
        "{0} has had the order, and still lists diverged extents, which it has saved since or \
         has not deleted, as its log says; export them before you discard again"
    )]
    DivergedLeft(String),
    #[error(
        "{0} fell silent, and may have had the order and saved more since; once it answers, export \
         what it lists before you discard again"
    )]
    DiscardUnconfirmed(String),
    #[error("{node} cannot read the extents that it gave up: {reason}; check its disk")]
    DivergedUnreadable { node: String, reason: String },

    #[error(
        "group {group} has no snapshot {snapshot}; `twinsite snapshot list` shows those that it has"
    )]
    NoSuchSnapshot { group: Name, snapshot: Name },
    #[error(
        "group {group} already has a snapshot {snapshot}; choose another name, or delete that one"
    )]
    SnapshotExists { group: Name, snapshot: Name },
    #[error("a promotion has given up snapshot {snapshot} of group {group}; choose another")]
    SnapshotGivenUp { group: Name, snapshot: Name },
    #[error(
        "a promotion has given up volume {0}, so it has no data; `twinsite volume delete` or `purge` removes it"
    )]
    VolumeGivenUp(Name),
    #[error("volume {volume} is newer than snapshot {snapshot}, which does not have it")]
    NotInSnapshot { volume: Name, snapshot: Name },
    #[error("clones depend on snapshot {snapshot} of group {group}: {clones}; delete those first")]
    SnapshotHasClones { group: Name, snapshot: Name, clones: String },
    #[error("a rollback of group {0} has yet to end; see `twinsite status`, and try again")]
    RollbackUnderWay(Name),
    #[error(
        "group {0} takes no writes while a site has only some of its shards, and a rollback would spoil that \
         site's image as they would; bring back the nodes that `twinsite status` names, and try again"
    )]
    RollbackWhileHeld(Name),
    #[error(
        "group {group} was not rolled back, and nothing has changed, because its shards were not all ready at \
         once ({reason}); see `twinsite doctor`, and try again"
    )]
    NotRolledBack { group: Name, reason: String },
    #[error(
        "group {0} was not rolled back, because it may have been written since the command was given; \
         stop its guests, and try again"
    )]
    WrittenSince(Name),
    #[error(
        "volume {volume} has been deleted but not purged, because that was held up, and it may have been \
         written since the command was given; `twinsite volume purge {handle}` erases it"
    )]
    DeletedLate { volume: Name, handle: Name },
    #[error(
        "it is not known yet whether group {group} has been rolled back ({reason}); once it serves, all its \
         volumes have been or none, and `twinsite snapshot list` shows {kept_as} as ready only if they have"
    )]
    RollbackUndecided { group: Name, kept_as: Name, reason: String },
    #[error("group {0} has no volumes, so a snapshot would hold nothing")]
    NothingToSnapshot(Name),
    #[error(
        "group {group} has {count} snapshots, which is the most, since {kept} of its places are kept \
         for schedules, backups and rollbacks; delete one first"
    )]
    TooManySnapshots { group: Name, count: usize, kept: usize },
    #[error("snapshot {snapshot} of group {group} is still being taken; try again, or delete it")]
    SnapshotUnderWay { group: Name, snapshot: Name },
    #[error(
        "no snapshot was taken, because the shards of group {group} did not all take it at one \
         instant ({reason}); see `twinsite doctor`, and try again"
    )]
    SnapshotNotTaken { group: Name, reason: String },

    #[error(
        "nothing was changed: snapshot {snapshot} of group {group} is locked until {until}, and no \
         command ends a lock sooner"
    )]
    SnapshotLocked { group: Name, snapshot: Name, until: String },
    #[error(
        "the lock is in the catalog, but not every shard of group {group} has committed it ({reason}), \
         so it could be lost with the catalog; see `twinsite snapshot list`, and lock it again"
    )]
    LockUncommitted { group: Name, reason: String },
    #[error(
        "the change is in the catalog and in force, but no node of group {0} has it, so a catalog that \
         is lost or goes back could revive the former schedule unnoticed; run `twinsite catalog backup`"
    )]
    ScheduleUnconfirmed(Name),
    #[error(
        "nothing was changed: no node of group {0} is heard, and only its nodes keep a catalog that \
         goes back from reviving the former schedule; repeat this once one of them runs"
    )]
    ScheduleUnheard(Name),
    #[error(
        "nothing was changed: group {group} has no schedule {schedule}; see `twinsite snapshot \
         schedule list`"
    )]
    NoSuchSchedule { group: Name, schedule: Name },
    #[error(
        "no deleted volume is called {0}; `twinsite volume list --deleted` shows those that are kept"
    )]
    NoSuchDeletedVolume(Name),
    #[error(
        "{count} deleted volumes were called {name}; give the handle of one, from `twinsite volume \
         list --deleted`"
    )]
    SeveralDeleted { name: Name, count: usize },
    #[error("{0} is a deleted volume; `twinsite volume undelete {0}` brings it back")]
    VolumeDeleted(Name),
    #[error("another volume is called {0} now; give this one a new name, with --as")]
    NameReused(Name),
    #[error(
        "nothing was changed: a client has volume {volume} open at {gateway}; stop it first, or run `twinsite volume release` if it has gone"
    )]
    OpenAtRename { volume: Name, gateway: String },

    #[error("volume {volume} is in use: {how}; add --force to delete it all the same")]
    VolumeInUse { volume: Name, how: String },
    #[error(
        "nobody holds a seat {seat:?} of volume {volume}; `twinsite volume list` shows the holders"
    )]
    NoSuchSeat { volume: Name, seat: String },

    #[error("{0}")]
    Upgrade(String),
    #[error("{0}")]
    Joining(String),
    #[error("nothing was restored: another {kind} is now called {name}; delete it and try again")]
    NameTaken { kind: &'static str, name: Name },
    #[error(
        "the backup was restored, but group {group} has gone on without a promotion that the backup \
         knows of, and has not been heard to stop, so its hosts may be reading old data; stop \
         {node}, and see that `twinsite status` hears a witness before you start it again"
    )]
    FormerSurvivorServes { group: Name, node: String },
    #[error("this manager is not the active one; give the addresses of all, with commas between")]
    Standby,
    #[error(
        "another manager took over before this one could answer; a change may still have been \
         made, so look before you repeat it"
    )]
    Superseded,
    #[error(
        "the catalog is down, and no manager in reach has it in memory. I/O, failover and resync \
         carry on; start a majority of etcd's members"
    )]
    Isolated,
    #[error(
        "the catalog is down, so nothing can be changed; check the manager's disk, or see that a \
         majority of etcd's members run and have room"
    )]
    CatalogDown,
    #[error(
        "the catalog has not saved the change in a minute; once `twinsite status` shows it as up \
         again, look whether the change was made"
    )]
    CommitHangs,
    #[error(transparent)]
    Catalog(CatalogError),
}

impl From<CatalogError> for Error {
    fn from(error: CatalogError) -> Error {
        if error.is_not_leader() { Error::Superseded } else { Error::Catalog(error) }
    }
}

impl Error {
    /// Says what it means that a detachment from `host` has not been committed.
    pub(crate) fn of_detachment(self, host: String) -> Error {
        match self {
            Error::Uncommitted { group, volume, reason } => {
                Error::DetachUncommitted { group, volume, host, reason }
            }
            other => other,
        }
    }
}
