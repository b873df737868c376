# Journal

Each entry records one design decision: the problem, the options that were tried with their figures, what failed, and the choice.
An entry describes the code and the names of its time, and a later one can supersede it. [docs/](../docs) describes the present.

Start with [Raft groups](raft-groups.md), [epoch keys](epoch-keys.md) and [the simulator](simulator.md).

## Custody protocol

- [Raft groups, not a leaderless register](raft-groups.md)
- [Epoch keys, rejected](epoch-keys.md)
- [Mechanisms that were planned and left out](protocol-simplifications.md)
- [Rescue of the last intact copy](rescue.md)
- [Peers that return, and what a client knows](returning-peers.md)
- [Stopped clocks, expired holders and other false reports of safety](false-safety.md)
- [Group recovery without wrong answers](group-recovery.md), partly superseded
- [One decision for recovery, merge, rescue and salvage](recovery-verdicts.md)
- [What an independent reader found in that decision](recovery-review.md)
- [Confirming a lease without feedback](lease-confirmation.md)
- [Recovery of many groups](mass-recovery.md)
- [Running two releases together](mixed-releases.md)

## Witnesses

- [Raft hosting, election clocks and latency](core-structure.md)
- [Witness log: one append-only file](witness-log.md)
- [A compact ledger](compact-ledger.md)
- [Idle groups](idle-groups.md)
- [Replacing a witness on a slow link](witness-replacement.md)
- [A large group on a slow uplink](slow-leaders.md)
- [False elections: the leader's snapshot](leader-stalls.md)
- [A leader on a bad link](leader-link.md)

## Handoffs and placement

- [Receiver choice: random, with a dial when needed](receiver-choice.md)
- [Store placement: the leader asks before it chooses](store-placement.md)
- [Making a store cheaper](store-fsyncs.md)
- [Batch cap](batch-cap.md)
- [Stopping a peer](stopping-a-peer.md)
- [Handoff speed](handoff-speed.md)
- [What robustness costs a handoff](handoff-cost.md)
- [Overload at many peers](overload-collapse.md)
- [Mechanisms that overload turned against the archive](fewer-mechanisms.md)
- [Pacing the starts of handoffs](start-pacing.md)
- [What a split costs before it heals](cheap-splits.md)

## Reads and clients

- [Read path: the holder confirms, and the client's cache expires](read-path.md)
- [Reads in four round trips, without the leader](quorum-reads.md)
- [Tail latency: what each change gained](tail-latency.md)
- [Client](client.md)
- [Client operations as state machines](client-operations.md)
- [Lost documents in listings](lost-documents-in-listings.md)
- [Working while a tenth of the peers are away](absent-holders.md)

## Disks

- [Copy storage: reused extents against a file per batch](copy-storage.md)
- [Disks that fail, misread and fill up](disk-faults.md)
- [What an acknowledgement and "safe" mean for the directory file](safe-disk.md)

## Network and membership

- [Transport: MessagePack frames over TLS, with calls in the deterministic core](transport.md)
- [Framing of objects on data connections](stream-framing.md)
- [Connections and the cost of a transfer at 12,000 peers](connections.md)
- [Outbound-only peers](outbound-only-peers.md)
- [Routers without hairpin NAT, and MTU black holes](home-routers.md)
- [Directory and gossip](directory-gossip.md)
- [Expiry and the size of the directory](directory-size.md)
- [How liveness spreads](liveness.md), partly superseded by the next
- [Budgets for gossip and absence](gossip-budgets.md)
- [A peer checks itself](self-checks.md)

## Security

- [Sealing](sealing.md)
- [The handshake](handshake.md)
- [Finding and revoking credentials](credentials.md)

## Interfaces

- [Commands, their input and the guides](commands.md)
- [Conflicts, durability and times in import and export](tree-copies.md)
- [S3 gateway](s3-gateway.md)
- [S3 at 4 KiB: what limits PUT and GET](s3-small-objects.md)
- [Speed of S3, the commands and the Go package](interface-speed.md)
- [Dashboard](dashboard.md)
- [Auditing a rotating archive](audit.md)
- [Creating 12,000 founding peers](archive-creation.md)
- [How `custody danger` reaches the peer](local-control.md)

## Code and tests

- [Structure, repetition and names](code-structure.md)
- [Simulator](simulator.md)
- [What further seeds of the simulator showed](further-simulator-seeds.md)
- [Fault harness](fault-harness.md)
- [The emulated home network](home-network.md)
- [One scheduler for a home link](bandwidth-scheduler.md), superseded by the next
- [Paced streams replace the delay-based controller](paced-streams.md)
- [Placement follows each uplink](capacity-placement.md)
- [Reads get what rotation leaves](read-admission.md)
- [The scheduler on 72 machines](seventy-two-machines.md)
- [Independent check of the promises](promise-check.md)
- [Intermittent test failures](test-stability.md)
- [Review of the stated limits](stated-limits.md)
- [Review of the changed tests](changed-tests.md)
- [A limit that held only for five schedules](lateness-at-high-load.md)
- [Four unexplained observations](stall-leads.md)
- [The fleet's fault test on one machine](fleet-on-one-machine.md)

## Measurement

- [Baseline for speed work](baseline.md)
- [Load generator](load-generator.md)
- [Go runtime settings of a peer](peer-runtime.md)
- [What a wakeup and a connection cost](wakeups.md)
- [Release 0.1.0 on one machine](first-release-figures.md)
- [Against release 0.1.0](release-comparison.md), partly superseded by the next
- [Every figure of one machine, against both baselines](one-machine-figures.md)
- [Two runs on 100 machines](hundred-machines.md)
- [The run on 1,000 machines](thousand-machines.md)
- [Storms and splits at 12,000 peers](twelve-thousand-peers.md)
- [1,440 peers in three regions](three-regions.md)

## Bugs

- [An aborted overwrite made a recovery refuse the intact document](bug-aborted-overwrite-blocks-its-document.md)
- [`revoke --absent-for 720h` selected a peer that had been off for seconds](bug-absent-for-trusts-local-clock.md)
- [A kept version without a copy blocked the drain of an empty peer](bug-absent-kept-version-blocks-a-drain.md)
- [Open: a kept version without a copy keeps a rebooted, empty peer from becoming safe](bug-absent-kept-version-blocks-alert.md)
- [`--accept-stale` started a recovery without `--accept-lost-writes`](bug-accept-stale-skips-consent.md)
- [Revoking an administrator undid orders that peers had confirmed](bug-administrator-revocation-voids-orders.md)
- [`recover-group` resumed a rolled-back majority, which wiped the only copies](bug-admission-wipes-only-copies.md)
- [The advice for a nameless record deleted an intact document](bug-advice-deletes-nameless-document.md)
- [An alert on a default failure domain ended when the peer restarted](bug-alert-ends-at-restart.md)
- [An alert on a public address missed a peer behind a NAT pool](bug-alert-misses-a-peer-behind-a-nat-pool.md)
- [An alert missed a peer whose domain had a typographic apostrophe](bug-alert-misses-domain-spelling.md)
- [`alert --domain` rejected a real domain beside a group without a majority](bug-alert-rejects-unlisted-domain.md)
- [`alert` exited with 0 although an alerted peer had not received it](bug-alert-succeeds-beside-unconfirmed-peer.md)
- [`alert --wait` exited with 0 beside disks with documents](bug-alert-wait-skips-peers.md)
- [`audit` reported documents as lost whose holder had left while it ran](bug-audit-calls-evacuated-documents-lost.md)
- [`audit` missed a kept copy that rotated](bug-audit-misses-a-rotating-kept-copy.md)
- [`audit` passed beside a kept copy on a revoked holder](bug-audit-passes-beside-an-unreadable-kept-copy.md)
- [One read error made `audit` call all copies of a holder stranded](bug-audit-read-error-strands-a-holder.md)
- [An alerted peer lost its alert by moving into a cleared domain](bug-cleared-domain-ends-a-newcomers-alert.md)
- [`doctor` called a read-only disk "ok", and advised a restart](bug-doctor-calls-a-read-only-disk-ok.md)
- [An intact peer that had emptied its label file blocked a recovery](bug-emptied-label-file-counts-as-lost.md)
- [Comparisons of views fill a slow uplink, so `status` and `ls` failed (partly open)](bug-known-routes-fill-a-slow-uplink.md)
- [A power failure directly after "safe" brought encrypted bytes back](bug-power-failure-undoes-safe.md)
- [`audit` succeeded beside a disk that it had not checked](bug-audit-succeeds-beside-unchecked-disk.md)
- [A crash in a partial wipe leaked the bytes of its batch](bug-backup-overlap-leaks-batch.md)
- [A peer in danger spent its disk's time on known bad sectors (narrowed)](bug-bad-sector-rereads-delay-evacuation.md)
- [Balancing gave the peers of small failure domains more than twice their share](bug-balancing-exceeds-share.md)
- [`bench` reported no violation beside objects that were lost](bug-bench-ignores-lost-objects.md)
- [A put took the class of its body's error](bug-body-error-has-wrong-class.md)
- [Bucket markers counted as stranded or lost documents](bug-bucket-markers-count-as-documents.md)
- [After a bulk write, obsolete copies stayed for up to 10 minutes](bug-bulk-write-displaces-wipes.md)
- [A BulkWriter stored documents with the metadata of a later one](bug-bulk-writer-stores-other-metadata.md)
- [`BulkWriter` exceeded its bound on memory and temporary files](bug-bulk-writer-unbounded.md)
- [`founders.bundle` put every founder's key on every machine](bug-bundle-has-every-key.md)
- [`host --bundle` on a replaced disk recreated empty replicas](bug-bundle-recreates-replicas.md)
- [A holder wiped a second content before its adoption](bug-check-precedes-alias.md)
- [`danger --clear` said "back in service" on a drained or revoked peer](bug-clear-claims-return-to-service.md)
- [Clearing one domain ended another alert on a peer that had moved](bug-clear-ends-alert-of-other-domain.md)
- [A peer "had left" with documents on its disk](bug-cleared-leave-exits.md)
- [A running client kept a splice to a holder's former address](bug-client-keeps-a-dead-splice.md)
- [`Close` during `List` yielded intact documents as stranded](bug-closed-client-lists-intact-as-stranded.md)
- [A retry in a closed group made a delete apply twice](bug-closed-group-displaces-outcome.md)
- [A comparison of views gave late contacts too little time, and a store ignored isolation](bug-comparison-too-short.md)
- [Thousands of concurrent deletes had an unknown outcome for good](bug-concurrent-deletes-stay-unknown.md)
- [Two processes with one key deleted two versions](bug-concurrent-keyed-deletes-apply-twice.md)
- [A delete of version 0 hid a lost store that a recovery kept](bug-conditional-delete-hides-kept-store.md)
- [A wipe between a listing and its adoption passed for a fork](bug-confirmed-wipe-shows-a-fork.md)
- [Two processes with one identity kept running](bug-copied-data-directory-starts.md)
- [A deleted copy stayed on a holder that found no receiver](bug-copy-without-receiver-never-checked.md)
- [A damaged label leaked space at each restart](bug-damaged-label-leaks-space.md)
- [Spares were wiped although the holder knew that its disk damages copies](bug-damaging-disk-checks-no-other-copy.md)
- [A witness in danger was never released while another was down](bug-danger-blocked-by-dead-witness.md)
- [A danger report was lost if its peer died at once](bug-danger-report-dies-with-its-peer.md)
- [Danger waited for a slow receiver](bug-danger-waits-for-slow-receiver.md)
- [The dashboard showed a green "disk empty" beside copies](bug-dashboard-false-empty-disk.md)
- [A running dashboard kept warning of a certificate that was renewed](bug-dashboard-ignores-a-renewed-expiry.md)
- [The dashboard dropped or misnamed three errors](bug-dashboard-misleading-errors.md)
- [Behind a router, the default domain was the private address until a restart](bug-default-domain-is-private-address.md)
- [A restored group did not wipe documents that it had recorded and deleted](bug-deleted-copy-stays-foreign.md)
- [A name with a kept copy was refused again after a store and a delete](bug-deleted-name-stays-refused.md)
- [Beside a slow learner, a bulk delete delayed evacuations and stores](bug-deletes-crowd-out-transfers.md)
- [Bulk deletes kept a distant learner from becoming a voter](bug-deletes-delay-witness-replacement.md)
- [The invitation of a peer that had left could be used again](bug-departed-peer-rejoins.md)
- [A deposed leader's answer kept a duplicate until the next sweep](bug-deposed-leader-confirms-a-moved-copy.md)
- [A depositor could not repeat an empty put](bug-depositor-empty-put-denied.md)
- [Any peer could probe the ports of another's home network](bug-dial-back-probes-home-network.md)
- [Open: the directory keeps the ID of every former peer](bug-directory-keeps-every-id.md)
- [`danger --discard-damaged` kept the peer from starting](bug-discard-blocks-start.md)
- [`danger --discard-damaged` on a stopped peer cleared the disk's fault](bug-discard-clears-damage.md)
- [`danger --discard-damaged` erased an intact copy after one wrong read](bug-discard-erases-intact-copy.md)
- [`doctor` said that no peer answers on a peer that had lost IPv4](bug-doctor-ignores-ipv6-answers.md)
- [`doctor` missed a forked replica](bug-doctor-misses-a-forked-replica.md)
- [`doctor` found no fault on a witness whose replicas no longer voted](bug-doctor-omits-disqualified-replicas.md)
- [`alert --domain` succeeded without a holder that had been away for a week](bug-domain-alert-omits-expired-holder.md)
- [A refused `revoke --drain` lowered `evacuation_blocked` to a warning](bug-drain-hides-blocked-evacuation.md)
- [`revoke --drain` waited for a peer that had left meanwhile](bug-drain-waits-for-departed-peer.md)
- [`revoke --dry-run` listed a bucket marker as a document](bug-dry-run-lists-bucket-marker.md)
- [An earlier `alert --clear` cancelled a later alert](bug-earlier-clear-cancels-alert.md)
- [The command of an earlier release recovered a group on upgraded peers](bug-earlier-command-skips-consent.md)
- [A peer that left under an earlier release can rejoin (open)](bug-earlier-departure-can-rejoin.md)
- [A restored leader of an earlier release has a foreign copy wiped (open)](bug-earlier-leader-wipes-foreign-copy.md)
- [The ledger of an earlier generation makes a recovery keep an obsolete copy (open)](bug-earlier-ledger-keeps-an-obsolete-copy.md)
- [A revoked peer without any copy never became safe](bug-emptied-revoked-peer-is-not-safe.md)
- [Concurrent empty puts failed a precondition that nobody gave](bug-empty-puts-conflict.md)
- [Epoch numbers repeated after a recovery](bug-epochs-repeat-after-recovery.md)
- [A recovery lost one of two contents with the same version](bug-equal-versions-of-two-histories.md)
- [Three errors gave wrong or no advice](bug-errors-give-wrong-advice.md)
- [Partly open: a holder in danger waited beside five idle witnesses](bug-evacuation-waits-beside-witnesses.md)
- [An evacuation on a slow path waited for declined offers](bug-evacuation-waits-for-declined-offers.md)
- [`events` missed epochs and printed no gap](bug-events-omits-a-gap.md)
- [An expired peer could announce that it had left](bug-expired-peer-announces-departure.md)
- [`export` wrote two documents to one file](bug-export-aliased-paths.md)
- [`export` deleted the file of a document that is named like its temporary files](bug-export-removes-document.md)
- [`export` replaced a file that another process had just created](bug-export-replaces-concurrent-file.md)
- [`export` published a truncated file, or another document's](bug-export-shares-temporary-file.md)
- [`export` exited with 0 beside files that a power failure emptied](bug-export-skips-sync.md)
- [`get` failed after it had replaced its file](bug-failed-get-replaces-file.md)
- [A peer whose measurements failed accepted more than it could send](bug-failed-measurement-offers-too-much.md)
- [A holder retried one failing receiver for ever](bug-failed-receiver-chosen-again.md)
- [A failed renewal left a port mapping on the router](bug-failed-renewal-forgets-mapping.md)
- [`credentials` showed the expiry of a renewal that had failed](bug-failed-renewal-is-recorded.md)
- [After a failed wipe the last intact copy could not be rescued](bug-failed-wipe-blocks-rescue.md)
- [Partly open: failing receivers were chosen for ever beside a slow one that worked](bug-failing-fast-receivers-hide-a-slow-one.md)
- [A failing receiver won each search, and unused reservations filled the good one](bug-failing-receiver-answers-first.md)
- [A peer whose streams always failed declared no fault](bug-failing-streams-declare-no-fault.md)
- [A leader's fast clock hid an overdue document](bug-fast-clock-hides-overdue.md)
- [`get` and `put` on a FIFO ignored the timeout and signals](bug-fifo-ignores-timeout.md)
- [`credentials` omits a client that release 0.1.0 invited](bug-first-release-profiles-are-unlisted.md)
- [A depositor could add a second entry for a name](bug-forged-listing-entry.md)
- [A forged route admits an outsider to a replica, or stops its group (open)](bug-forged-routes.md)
- [A recovery believed the silence of a forked log](bug-forked-survivor-wipes-only-copies.md)
- [The former machine of a moved witness vouched for its old copy](bug-former-machine-vouches-for-old-disk.md)
- [The history of one survivor made the silence of another wipe a store](bug-freshest-history-vouches-for-another.md)
- [A power failure in a wipe on a full file system lost up to 31 other documents](bug-full-disk-wipe-skips-backup.md)
- [Peers with full disks crowded out recruitment](bug-full-disks-crowd-out-recruitment.md)
- [A running gateway never loaded a renewed certificate](bug-gateway-keeps-old-certificate.md)
- [A generation number can be granted twice (open)](bug-generation-granted-twice.md)
- [`get` appended its report to the document, or destroyed a redirected file](bug-get-to-descriptor.md)
- [A hangup left a plaintext temporary file](bug-hangup-leaves-plaintext.md)
- [systemd did not restart a peer after SIGHUP, and cut its stop short at shutdown](bug-hangup-stops-peer-for-good.md)
- [A healthy store counted its labels as zeroed, after a move or a power failure](bug-healthy-store-counts-as-zeroed.md)
- [A readable document stayed "lost" until its next handoff](bug-holder-cannot-withdraw-a-damage-mark.md)
- [A holder that reached both sides of a split never handed off, and left 15 copies](bug-holder-on-both-sides.md)
- [`host` and `dev` started no peer after one had left](bug-host-fails-after-leave.md)
- [A hung file system could block a peer's event loop](bug-hung-disk-blocks-event-loop.md)
- [A read failed on the idle splices of a stopped relay](bug-idle-splices-fail-a-read.md)
- [`import` followed a link that replaced a file](bug-import-follows-link.md)
- [`import` stored another directory](bug-import-other-directory.md)
- [The repair by `import` dropped the metadata of a document](bug-import-repair-drops-metadata.md)
- [`import` skipped a document that `verify` had just called lost](bug-import-skips-corrupt.md)
- [`import` reported documents as unchanged although every read refused them](bug-import-skips-refused-document.md)
- [`import` from a slow disk took an idle link for dead](bug-import-takes-idle-link-for-dead.md)
- [`import` stored a file that was being saved](bug-import-torn-file.md)
- [An incomplete listing hid permanent failures](bug-incomplete-listing-hides-exit-code.md)
- [A client that knew the newer route believed a restored leader](bug-informed-client-believes-restored-leader.md)
- [A client that knew of a newer route wrote to restored witnesses](bug-informed-client-writes-to-restored-witnesses.md)
- [Intact documents stayed reported as lost](bug-intact-copy-stays-marked.md)
- [An interrupted `get` reported its holder as unreachable](bug-interrupted-get-blames-holder.md)
- [An empty peer that was killed in a transfer never became safe](bug-interrupted-receive-is-never-safe.md)
- [An interrupted retry in a closed group made a delete apply twice](bug-interrupted-retry-deletes-twice.md)
- [An interrupted salvage could not be ended](bug-interrupted-salvage-cannot-be-ended.md)
- [An interrupted `Stat` called a healthy holder unreachable](bug-interrupted-stat-blames-holder.md)
- [An IPv6-only joiner announced 127.0.0.1](bug-ipv6-joiner-announces-loopback.md)
- [Relays without IPv4 hid a holder from IPv4 clients](bug-ipv6-relays-hide-a-holder.md)
- [A peer that joined an alerted default domain received documents](bug-joiner-receives-under-a-domain-alert.md)
- [A wipe rewrote a kept backup that had the only label of another copy](bug-kept-backup-rewritten-without-backup.md)
- [Kept copies never rotated](bug-kept-copies-never-rotate.md)
- [`recover-group --json` printed a damage as a number](bug-kept-copy-damage-is-a-number.md)
- [The last reachable copy of a kept version was wiped](bug-kept-copy-of-revoked-holder.md)
- [`recover-group` listed kept copies that no disk had](bug-kept-listing-shows-absent-copies.md)
- [A recovery answered "not found" for documents that it had found](bug-kept-lost-store-is-not-found.md)
- [A key backup succeeded and could not be restored](bug-key-backup-cannot-be-restored.md)
- [`init`, `invite` and `keys backup` replaced files with keys](bug-key-files-are-replaced.md)
- [A wiped key stayed on a full copy-on-write file system (narrowed)](bug-key-stays-on-full-copy-on-write.md)
- [A keyed delete applied again soon after its success](bug-keyed-delete-applies-after-its-failure-is-discarded.md)
- [Beside witnesses of an earlier release, a keyed delete replayed a failure](bug-keyed-delete-beside-an-earlier-release.md)
- [A keyed delete that succeeded after 256 failures could apply again](bug-keyed-delete-beyond-its-sequence.md)
- [A leader of an earlier release misses the later success of a keyed delete (open)](bug-keyed-delete-under-an-earlier-leader.md)
- [Any error skipped the backup of labels, and labels that read as zeros were freed](bug-label-backup-skipped.md)
- [A label far beyond the object file made the store refuse every batch](bug-label-beyond-the-object-file.md)
- [The sender wiped although the receiver had not read its key back](bug-label-not-read-back.md)
- [A document that fitted on no receiver kept the rest of its batch in place](bug-large-copy-keeps-its-batch.md)
- [Large entries deposed a leader on a slow uplink (partly open)](bug-large-entries-depose-a-slow-leader.md)
- [One file that fitted on no peer made `import` refuse the small files of its batch](bug-large-file-fails-import-batch.md)
- [A put hung with the largest timeout](bug-largest-timeout-overflows.md)
- [A late Adopt recorded a copy that had been wiped](bug-late-adoption-records-wiped-copy.md)
- [A holder that asked after a compaction wiped the only copy of a lost write](bug-late-holder-wipes-foreign-copy.md)
- [A late notification made an evacuated peer report a missing document](bug-late-notification-reports-missing.md)
- [After an outage, `put` advised adding storage](bug-late-store-blames-receiver.md)
- [One late witness stops its groups in the upgrade from 0.1.0](bug-late-witness-stops-first-upgrade.md)
- [A leader that could not reach the receiver aborted every long handoff](bug-leader-aborts-live-handoff.md)
- [One broken link of a leader kept the log on a witness in danger](bug-leader-cut-blocks-repair.md)
- [One broken link kept a deleted copy on its holder](bug-leader-cut-keeps-deleted-copy.md)
- [`leave` succeeded although no other peer had heard it](bug-leave-is-unheard.md)
- [After `leave` the disk kept the address of an alerted peer](bug-leave-keeps-alerted-hosts.md)
- [A listing omitted a lost store that a recovery only kept](bug-listing-omits-kept-lost-store.md)
- [A listing omitted a document without a name, and succeeded](bug-listing-omits-nameless.md)
- [The log kept host names without a dot or a port](bug-log-keeps-host-names.md)
- [A recovery from one restored witness still wiped only copies](bug-lone-restored-survivor-wipes-only-copies.md)
- [A long `put` was not repeated after a concurrent write](bug-long-put-skips-retry.md)
- [Long streams kept small batches from starting](bug-long-streams-block-small-batches.md)
- [A lost bucket marker blocked `alert --wait` and `revoke --drain`](bug-lost-bucket-marker-blocks-evacuation.md)
- [A repair could leave the majority of a group in one failure domain](bug-majority-stays-in-one-domain.md)
- [Partly open: many failing receivers in a row use up the grace period](bug-many-failing-receivers.md)
- [`put` and `import` stored a torn file that changed through a memory mapping](bug-mapped-file-stored-torn.md)
- [Open: the absences of a mass loss are listed two days late](bug-mass-loss-absences-listed-late.md)
- [Partly open: the last repairs after a mass loss are late](bug-mass-loss-repairs-are-late.md)
- [Modification times outside 1678 to 2262 changed silently](bug-modification-time-clamped.md)
- [Documents that had moved were reported as lost or unreachable](bug-moved-document-called-lost.md)
- [Open: a snapshot restarts under each new leader](bug-new-leader-restarts-snapshot.md)
- [A client or joiner with one IP family does not reach every peer (open)](bug-no-common-ip-family.md)
- [Open: peers without a direct path never hand off to each other](bug-no-direct-path.md)
- [Open: a peer with a new address and no live contact cannot rejoin](bug-no-live-contact.md)
- [Peers announced a private address that an observer behind a proxy reported](bug-observer-behind-proxy.md)
- [An administrator that was restored offline stayed unknown to the others](bug-offline-credentials-stay-unlisted.md)
- [An offline `renew FILE` replaced the contacts of a profile](bug-offline-renew-replaces-contacts.md)
- [One peer with a fast clock made `get` fail as denied](bug-one-fast-clock-denies-reads.md)
- [One damaged profile kept `renew` from renewing any peer](bug-one-path-stops-every-renewal.md)
- [The only peer with space was never offered the document](bug-only-receiver-never-offered.md)
- [OpenAndRun returned nil after its connection had failed](bug-open-and-run-hides-a-failed-connection.md)
- [`Open` and `Scan` counted copies differently](bug-open-and-scan-disagree.md)
- [`Open` sometimes succeeded with an expired context](bug-open-ignores-expired-context.md)
- [`Open` gave up before its timeout](bug-open-ignores-timeout.md)
- [The original peer sometimes yielded to its empty duplicate](bug-original-peer-yields.md)
- [A port that was closed for 23 s kept a peer outbound-only for 10 minutes](bug-outbound-only-outlasts-fault.md)
- [A deposed leader that had missed a configuration change never voted again](bug-outdated-leader-never-votes.md)
- [An outdated copy status started a second handoff](bug-outdated-status-repeats-a-handoff.md)
- [Restored witnesses that could not lead blocked the recovery](bug-outdated-witnesses-block-recovery.md)
- [`audit` and `status` called fresh documents overdue](bug-overdue-from-clock-offset.md)
- [Periodic overwrites kept a document on one peer](bug-overwrites-keep-holder.md)
- [One crash of a receiver made a large document late](bug-pace-leaves-no-second-attempt.md)
- [After a common power failure, the receivers withheld their free space for minutes](bug-paced-start-check-stalls-an-evacuation.md)
- [The cancelled copy of a partly committed store passes for a fork (open)](bug-partly-committed-store-shows-a-fork.md)
- [A follower that had been paused delayed an election by 15 s](bug-paused-follower-delays-election.md)
- [A leader that kept pausing stopped its group](bug-pausing-leader-stops-its-group.md)
- [A peer list ignored the second peer of a line](bug-peer-list-ignores-second-peer.md)
- [A peer that moved to a network without IPv4 stayed unreachable](bug-peer-without-ipv4-keeps-a-dead-address.md)
- [A read was refused 15 s after its holder had returned at a new address](bug-ping-shares-a-dial-of-an-old-address.md)
- [A refused `put` named only the full storage of another peer](bug-put-blames-full-peer.md)
- [An interrupted put in a busy group stayed unresolved](bug-put-in-busy-group-stays-unresolved.md)
- [A peer outside a group could crash its witnesses for good](bug-raft-input-crashes-witness.md)
- [A disk that reads slowly could receive no large document](bug-read-back-outlasts-the-stream.md)
- [The benchmark's read-back overloaded slow holders](bug-read-back-overloads-holders.md)
- [A start on a read-only file system retired intact replicas](bug-read-only-start-retires-replicas.md)
- [A read outlasted its timeout while it pinged an absent holder](bug-read-outlasts-timeout-beside-absent-holder.md)
- [A read via a named peer was refused while the client compared views](bug-read-via-peer-refused.md)
- [A reader could list the versions that a recovery had kept](bug-readers-list-kept-versions.md)
- [Readers starved an evacuation](bug-readers-starve-evacuation.md)
- [A rebuilt group stays closed while any peer is away (open)](bug-rebuilt-group-stays-closed.md)
- [A recovery deadlocked in a small archive](bug-recovery-deadlocks-on-survivors.md)
- [A recovery deleted a surviving ledger unread](bug-recovery-drops-a-ledger.md)
- [A retry applied twice after a recovery](bug-recovery-forgets-tokens.md)
- [A recovery undid acknowledged writes without being asked to](bug-recovery-guesses-by-default.md)
- [A recovery served the loser of a compare-and-set](bug-recovery-ignores-precondition.md)
- [A recovery without a ledger finished beside a label that read as zeros (narrowed)](bug-recovery-misses-a-zeroed-label.md)
- [After a recovery, a peer released the bytes of a label that read as zeros](bug-recovery-releases-a-misread-copy.md)
- [A recovery wiped the documents of two diverged histories](bug-recovery-wipes-diverged-histories.md)
- [A recovery that skips an absent holder can answer wrongly (open)](bug-recovery-without-absent-holder.md)
- [A refused handoff made its holder wipe a foreign copy](bug-refused-handoff-wipes-foreign-copy.md)
- [A relay test failed when its process was paused](bug-relay-test-race.md)
- [A store through a relay was cancelled while its bytes were moving](bug-relayed-store-is-cancelled-during-progress.md)
- [Two live voters of three elected nobody after a removal](bug-removal-known-to-one-follower.md)
- [Open: a release beside a silent witness leaves a bare majority](bug-release-leaves-a-bare-majority.md)
- [Narrowed: a removed witness kept its log beside two broken links](bug-removed-witness-keeps-its-log.md)
- [`renew` exited with 0 without renewing a long-absent holder](bug-renew-omits-expired-peer.md)
- [`renew` with a slow clock replaced a valid profile by an expired one](bug-renew-shortens-certificates.md)
- [An incomplete `renew` did not publish the list of credentials](bug-renew-skips-credential-publication.md)
- [The tenth recovery of a group never finished](bug-repeated-recoveries-multiply-horizons.md)
- [The pause of the rereads outlasted the disk's fault (narrowed)](bug-reread-pause-outlasts-a-repair.md)
- [An intact spare rescued nothing in an archive of the minimum size](bug-rescue-needs-third-peer.md)
- [A peer that returned with its clock behind was not told of its lost copies](bug-restart-passes-for-refutation.md)
- [`restic init` during an outage added a key file to an existing repository](bug-restic-init-adds-key.md)
- [`restic init` replaced the configuration of a repository](bug-restic-init-replaces-config.md)
- [`restic prune` ignored a lock whose holder reached no witness](bug-restic-lock-on-cut-off-holder.md)
- [`restic prune` deleted the packs of a running backup](bug-restic-prune-ignores-lock.md)
- [A restore to the middle of a handoff wiped its only copy](bug-restore-during-a-handoff-wipes-its-copy.md)
- [Restored followers answered the clients of an earlier release](bug-restored-followers-answer-earlier-clients.md)
- [Restored witnesses had only copies wiped](bug-restored-leader-wipes-foreign-copy.md)
- [Restored witnesses answered for groups that had moved](bug-restored-witnesses-answer.md)
- [Restored witnesses that a newer route still listed answered wrongly](bug-restored-witnesses-in-newer-route.md)
- [Resumed witnesses replace the only intact one (open)](bug-resumed-witnesses-replace-intact-one.md)
- [A peer with a missing copy accepted transfers that did not fit](bug-retained-space-counts-as-free.md)
- [A volunteer whose spare awaited a verification was told to have a recovery finished](bug-retained-spare-advises-a-recovery.md)
- [A returning holder made every listing fail](bug-returning-holder-fails-listings.md)
- [`revoke --peers --force` also revoked the peer that had taken over an address](bug-revoke-address-names-successor.md)
- [`revoke` ended a running salvage, and `salvage` undid `revoke --force`](bug-revoke-and-salvage-undo-each-other.md)
- [`revoke` without `--force` gave up the documents of a running peer](bug-revoke-races-a-new-holder.md)
- [A revoked reader cost a peer 1 GB with each message](bug-revoked-client-exhausts-memory.md)
- [A revoked holder erased the only address that answered it (partly open)](bug-revoked-peer-forgets-live-contacts.md)
- [A peer that knew of its revocation wiped on a late answer of revoked witnesses](bug-revoked-peer-obeys-late-status.md)
- [A salvaged peer was not safe until an unrelated recovery had finished](bug-revoked-peer-waits-for-a-recovery.md)
- [A salvaged peer was not safe beside leaders of an earlier release (open)](bug-revoked-peer-waits-for-upgraded-leaders.md)
- [Revoked witnesses that are cut off with a client answer it (open)](bug-revoked-witnesses-answer.md)
- [The alert for a rolled-back disk did not fire after 15 minutes of downtime](bug-rollback-alert-never-fires.md)
- [A witness on an old disk voted after 20 s, and the only copy was wiped](bug-rolled-back-witness-votes.md)
- [A command of root left entries that the peer's user could not open](bug-root-creates-unwritable-entries.md)
- [`doctor --clear-damage` as root left a file that counted as damage](bug-root-leaves-unreadable-damage-record.md)
- [After `sudo custody host`, the peers' user could not start them](bug-root-runs-the-peer-of-another-user.md)
- [A roster could give a volunteer the earlier invitation of another](bug-roster-adoption-swaps-ids.md)
- [A running holder does not always stop a restored group](bug-running-holder-stops-no-restored-group.md)
- [A running upload counted twice against the quota](bug-running-upload-counts-twice.md)
- [An aborted upload replaced the object](bug-s3-aborted-upload.md)
- [boto3 kept the tail of a broken download](bug-s3-boto3-keeps-tail.md)
- [Three deviations from S3](bug-s3-compatibility.md)
- [ListObjects failed for a prefix with a control character](bug-s3-control-character-fails-listing.md)
- [`rclone sync --delete-during` deletes the originals if a listing is refused (open)](bug-s3-delete-during-refused-listing.md)
- [The token of a delete replayed a failure](bug-s3-delete-token.md)
- [The new metadata of a depositor was dropped](bug-s3-depositor-metadata.md)
- [rclone 1.60 took a document for an empty directory](bug-s3-document-becomes-empty-directory.md)
- [After its own listing, boto3 joined two versions](bug-s3-earlier-lookup-admits-a-retry.md)
- [After a failed HeadObject, rclone deleted a document or a newer file](bug-s3-failed-head-dates-document-now.md)
- [rclone overwrote a document after a failed HeadObject](bug-s3-failed-head-overwrites.md)
- [rclone overwrote documents after a failed listing](bug-s3-failed-listing.md)
- [`rclone sync --max-age` deleted the last copy of a lost document](bug-s3-false-age-deletes-last-copy.md)
- [A slow upload ended the guard after a failed listing](bug-s3-guard-expires.md)
- [An empty condition or copy source destroyed the object](bug-s3-ignored-headers.md)
- [An interrupted `rclone ls` made later syncs fail](bug-s3-interrupted-listing-blocks-sync.md)
- [A key in the form of a marker made a listing loop](bug-s3-key-resembles-marker.md)
- [`Last-Modified` went backwards](bug-s3-last-modified.md)
- [The last page of a listing ended the guard after a failed HeadObject](bug-s3-later-page-ends-head-guard.md)
- [rclone deleted a document if its one refusal was lost](bug-s3-lost-refusal-admits-delete.md)
- [Clients joined two versions](bug-s3-mixed-download.md)
- [The write-back of an idle `rclone mount` was refused for good](bug-s3-mount-write-back-stays-refused.md)
- [`rclone move --update` within the archive deleted the newer document](bug-s3-move-deletes-source-after-failed-head.md)
- [`rclone move --update` deleted a newer document unread](bug-s3-move-deletes-unread-document.md)
- [A negative `max-keys` listed nothing](bug-s3-negative-max-keys.md)
- [A version with an old time continued the download of another](bug-s3-old-time-admits-retry.md)
- [A slow HeadObject let rclone join two versions](bug-s3-overtaken-lookup-admits-a-retry.md)
- [`aws s3 cp` could not download a large document from a slow holder](bug-s3-own-ranges-refuse-download.md)
- [The gateway acknowledged requests of which it ignored a part](bug-s3-partly-understood-requests.md)
- [rclone deleted an upload whose holder restarted just afterwards](bug-s3-placeholder-fails-upload.md)
- [The placeholder's false `mtime` was stored for good](bug-s3-placeholder-time-is-stored.md)
- [Placeholders made rclone delete intact documents, and originals](bug-s3-placeholders.md)
- [A new gateway process admitted the writes of a misled rclone](bug-s3-restart-forgets-guards.md)
- [boto3 joined two versions if an overwrite restored earlier contents](bug-s3-restored-contents-admit-retry.md)
- [A retry reported contents that were never stored](bug-s3-retry-results.md)
- [A copy onto itself undid a later write](bug-s3-self-copy.md)
- [A large PUT outlasted the 60 s of the AWS tools](bug-s3-slow-put-times-out.md)
- [Damage to the temporary file was acknowledged](bug-s3-spool-damage.md)
- [A page came from an older listing](bug-s3-stale-page.md)
- [A HeadObject that ended at rclone's own timeout set no guard](bug-s3-timed-out-head-sets-no-guard.md)
- [An upload ran as CreateBucket](bug-s3-upload-becomes-bucket.md)
- [An append through s3fs replaced a document whose group had no majority](bug-s3fs-append-replaces-document.md)
- [s3fs took a directory for absent while a group had no majority](bug-s3fs-directory-is-absent.md)
- [A name of both a document and a directory stalled `ls` through s3fs](bug-s3fs-listing-stalls.md)
- [An s3fs mount loses appends while `ls -l` runs (open)](bug-s3fs-loses-appends.md)
- [s3fs cannot mount a large bucket over a slow link (open)](bug-s3fs-mount-gathers-bucket.md)
- [A read through s3fs joined two versions](bug-s3fs-read-joins-versions.md)
- [A rename through s3fs omits a file whose lookup fails (open)](bug-s3fs-rename-omits-a-file.md)
- [s3fs could not rename onto an existing file](bug-s3fs-rename-onto-file.md)
- [s3fs replaced documents by zeros](bug-s3fs-stores-zeros.md)
- [`danger --wait` said SAFE on a full disk that kept every address](bug-safe-with-addresses.md)
- [`danger --wait` said SAFE on a disk whose labels were unreadable](bug-safe-without-labels.md)
- [`salvage` reported 0 documents after its source had restarted](bug-salvage-count-resets.md)
- [`salvage` ended although the absent peer could have a spare](bug-salvage-ends-beside-a-faulty-holder.md)
- [`salvage` put all documents of a peer on a slow or full receiver](bug-salvage-ignores-receiver-capacity.md)
- [`salvage` keeps a receiver that the revoked peer cannot reach (open)](bug-salvage-keeps-an-unreachable-receiver.md)
- [`salvage` succeeded while records named the peer](bug-salvage-succeeds-beside-records.md)
- [`salvage` waited for an emptied peer that was switched off](bug-salvage-waits-for-an-emptied-peer.md)
- [Saving a kept copy failed if it had just moved](bug-save-fails-after-handoff.md)
- [Concurrent searches overloaded one slow peer](bug-searches-overload-one-peer.md)
- [A large document stayed with its second slow receiver](bug-second-slow-receiver-is-kept.md)
- [Two torn appends passed for a damaged witness log](bug-second-torn-append-damages-the-log.md)
- [A setting can be undone by an earlier one from the other side of a split](bug-setting-across-a-split-follows-clocks.md)
- [`peer.toml` took a bare number for bytes](bug-settings-without-a-unit.md)
- [A shared download expired while it progressed](bug-shared-download-expires.md)
- [A running handoff ignored a shorter epoch](bug-shorter-epoch-keeps-old-pace.md)
- [Partly open: a shorter epoch makes running holds overdue](bug-shorter-epoch-makes-holds-overdue.md)
- [Sequential stops could put more than three fair loads on the last peer](bug-shutdown-collects-on-last-peer.md)
- [A recovery from one survivor wiped the copies for which the group was stopped](bug-single-survivor-wipes-foreign-copies.md)
- [A client's own downloads made listings and reads fail on a slow link](bug-slow-downlink.md)
- [A bulk read waited for one slow holder at a time](bug-slow-holders-fill-download-window.md)
- [A leader on a slow uplink kept a large group](bug-slow-leader-keeps-large-group.md)
- [A recovery over a slow downlink rebuilt healthy groups](bug-slow-link-rebuilds-healthy-groups.md)
- [Slow receivers throttled the reads of a holder with a fast uplink](bug-slow-receivers-throttle-reads.md)
- [A holder on a slow uplink took too much, and cancelled its own streams](bug-slow-uplink-cancels-its-streams.md)
- [Slow uploads stopped rotation and evacuation](bug-slow-uploads-take-every-slot.md)
- [No leader was elected if the majority needed a slow disk](bug-slow-voter-prevents-election.md)
- [Groups beyond a split delayed an evacuation](bug-split-delays-evacuation.md)
- [An evacuation on an uplink that had slowed down cancelled its own streams](bug-stale-estimate-cancels-evacuation.md)
- [A holder erased the bytes of a copy whose label page read stale](bug-stale-label-page-loses-its-bytes.md)
- [A leader with a stale ledger had the last intact copy wiped](bug-stale-leader-wipes-last-intact-copy.md)
- [128 stalled downloads blocked the other large reads of a holder](bug-stalled-downloads-take-every-buffer.md)
- [Stalled readers made a holder refuse other reads](bug-stalled-readers-block-holder.md)
- [`danger --wait` blamed a healthy group for a witness log that stayed](bug-stalled-witness-blames-its-group.md)
- [Start pacing made a backlog late, and delayed danger](bug-start-pacing-misses-deadline.md)
- [`status` advised waiting for a holder whose certificate had expired](bug-status-advises-waiting-for-an-expired-holder.md)
- [`status` called a healthy archive failed over a slow downlink (narrowed)](bug-status-congests-a-slow-downlink.md)
- [`status` missed an overdue document that `audit` reported](bug-status-hides-overwritten-overdue.md)
- [`status` said "healthy" beside a corrupt document that `stat` had seen](bug-status-omits-a-corrupt-copy.md)
- [`status` omitted a copy that `audit` and `ls` called stranded](bug-status-omits-a-read-error.md)
- [A stopping peer gave up after one failed search for a receiver](bug-stop-ends-after-one-search.md)
- [Beside many small quotas, a stopping peer kept most of its documents](bug-stop-strands-beside-small-quotas.md)
- [Batches without a receiver starved the others](bug-stuck-batches-take-every-slot.md)
- [A suspended client believes restored witnesses (open)](bug-suspended-client-believes-restored-witnesses.md)
- [A suspended `import` reported that healthy groups had no majority](bug-suspended-import-blames-majority.md)
- [A suspended `put` reported that a healthy group had no majority](bug-suspended-put-blames-majority.md)
- [`revoke` called an administrator "cut off" that kept its access](bug-suspension-ignored-by-earlier-releases.md)
- [A running peer kept announcing an address that another had taken](bug-swapped-address-is-not-noticed.md)
- [Tests could be skipped unnoticed in CI](bug-tests-skip-in-ci.md)
- [One timestamp broke every JSON listing](bug-timestamp-breaks-listing.md)
- [A power failure withdrew a confirmed danger report](bug-torn-state-clears-danger.md)
- [Tree commands ran for hours on a dead link](bug-tree-commands-ignore-timeout.md)
- [Beside a group without a majority, `status` counted on-time documents as overdue](bug-unavailable-group-makes-others-overdue.md)
- [The retry of an undecided put was refused, together with its batch](bug-undecided-key-is-refused.md)
- [With unequal quotas, stores used the room that an evacuation needs](bug-unequal-quotas-lose-reserve.md)
- [A recovery during an upgrade kept deleted documents](bug-unknown-history-keeps-deleted-copies.md)
- [`revoke` printed "Revoked" for an administrator that kept its access](bug-unlisted-administrator-stays-valid.md)
- [Partly open: a slow peer took too much before it knew its uplink](bug-unmeasured-uplink-takes-too-much.md)
- [A stream without a PrepareStore became a copy](bug-unprepared-stream.md)
- [An unreadable header deleted an otherwise intact witness log](bug-unreadable-header-drops-witness-log.md)
- [One witness with a failing disk stopped its group](bug-unwritable-witness-blocks-election.md)
- [An upgraded peer was not safe once it was revoked, or beside a recovery (narrowed)](bug-upgraded-peer-keeps-unmarked-slots.md)
- [A slow uplink idled after a wave of stores](bug-uplink-idles-after-a-wave.md)
- [Open: an uplink that slows down makes its copies late](bug-uplink-slows-down.md)
- [Slow uploads used all the pending transfers of a group](bug-uploads-fill-pending-transfers.md)
- [`verify --against` failed on an extra document](bug-verify-fails-on-extra.md)
- [A recovery served the version before an overwrite that it had kept](bug-version-before-lost-overwrite-is-served.md)
- [Open: a void revocation keeps a peer out of service](bug-void-revocation-strands-documents.md)
- [A wipe succeeded although the device had kept the keys](bug-wipe-not-read-back.md)
- [A wipe made the misread labels beside it permanent](bug-wipe-overwrites-misread-labels.md)
- [After a bulk delete on a hard disk, an evacuation waited for a queue of wipes](bug-wipes-queue-up.md)
- [A new witness kept its group's documents while rotation was paused](bug-witness-keeps-documents-in-pause.md)
- [One wrong read during a wipe erased the keys of other documents](bug-wrong-read-erases-labels.md)
- [One wrong read stayed in the page cache](bug-wrong-read-stays-cached.md)
- [A profile with a wrong sealing key answered "not found", and broke listings](bug-wrong-sealing-key.md)
- [A label that read as zeros lost its bytes on a peer that its group did not notify](bug-zeroed-label-loses-its-bytes.md)
