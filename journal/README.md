# Journal

Each entry records one design decision: the problem, every option with its numbers, and what failed. An entry describes the commit at which it was written, and the [manual](../README.md#documentation) describes today's product. [bugs/](bugs) has notes on single bugs, and [experiments/](experiments) has the code of rejected designs.

## Structure and manual

- [Splitting the schema, the node and the operator's client](package-structure.md)
- [The node's structure](structure.md). **Partly superseded** by [package-structure.md](package-structure.md)
- [The manual](manual.md)
- [Constants and edge cases of 0.5.0](details-of-0.5.md), which the manual omits
- [The time and disk space of the test suites](test-suite-cost.md)
- [The duration and reliability of CI](ci-time.md)
- [The site distribution](site-distribution.md)

## Metadata and etcd

- [The metadata store](metadata-store.md)
- [One etcd request for an interval's transactions](cluster-group-commit.md)
- [Several tasks in one cluster](task-scope.md)
- [Partial rounds](partial-rounds.md)
- [Categorical and ordinal tasks](label-types.md)
- [The metadata of 20,000 sites](twenty-thousand-sites.md)
- [A node that is killed for memory](memory-kills.md)
- [Restart rules for etcd members](restart-rules.md). **Partly superseded** by [absent-nodes.md](absent-nodes.md)
- [Recovering without dead nodes](absent-nodes.md)
- [etcd's election timeout across regions](election-timeout.md)
- [Restarting all nodes together, and reloading certificates](cluster-restart.md)
- [One state machine for a running etcd member](member-state-machine.md)
- [Making two defects of etcd unreachable](etcd-defects.md)
- [Which etcd, and how to be safe on it](etcd-versions.md). **Partly superseded** by [etcd-defects.md](etcd-defects.md)
- [Copying the log over a slow link](log-copy.md)
- [Disks from before a change of the nodes](branches.md)
- [Membership and placement](membership.md)
- [Changing the nodes of a running cluster](node-changes.md)
- [A disk that hangs while its node joins or is replaced](hung-disk-during-node-change.md)
- [Events instead of polling, and a faster failover](control-plane.md)
- [Regions: nearest nodes, standbys and a lost region](regions.md)
- [A node with a slow link counts as failed](slow-nodes.md)
- [A node that is short of CPU time](slow-cpus.md)
- [False verdicts in a simultaneous burst](simultaneous-burst.md)

## Uploads and storage

- [The upload path](upload-path.md). **Partly superseded** by [fragment-logs.md](fragment-logs.md)
- [Fragment logs with group commit](fragment-logs.md)
- [The CPU time and stored bytes of an upload](upload-cpu.md)
- [Continuing an upload after a failover](upload-failover.md)
- [Admitting a burst by its bytes](upload-admission.md)
- [Transport](transport.md)
- [Redundancy](redundancy.md)
- [Worker processes for a node's bytes](byte-workers.md)
- [Using more than one core for uploads](all-cores.md). **Superseded** by [byte-workers.md](byte-workers.md)
- [Shortening the burst](burst.md). **Partly superseded** by [cluster-group-commit.md](cluster-group-commit.md)
- [Rebuilding a dead owner's shards before the close](early-rebuild.md). **Partly superseded** by [regions.md](regions.md) and [national-publication.md](national-publication.md)
- [The statistics after the close](statistics-after-the-close.md)
- [The tail of the shards](shard-tail.md)
- [The scan before version 1](first-scan-on-all-cores.md)
- [Bounding what a client of the public port can cost](public-port.md)
- [Receipts at rest, and idempotency keys for ever](receipts.md). **Partly superseded** by [twenty-thousand-sites.md](twenty-thousand-sites.md)
- [4-bit votes](vote-encoding.md). **Partly superseded** by [vote-version-1.md](vote-version-1.md)
- [Rounding that averages out](rounding-phases.md)
- [Refusing vote version 1, and counting the uploads that already have a receipt](vote-version-1.md)
- [Rotating the upload salt, and retries whose body has changed](upload-salt-rotation.md). **Partly superseded** by [independent-check-0.5-sdk.md](independent-check-0.5-sdk.md)
- [Telling a site that it scored too few images](sparse-uploads.md)

## Rounds, publication and downloads

- [When a round closes](round-schedule.md). **Partly superseded** by [deadline-to-publication.md](deadline-to-publication.md)
- [From the deadline to the publication](deadline-to-publication.md). **Partly superseded** by [national-publication.md](national-publication.md)
- [Publishing a national round, and one slow node](national-publication.md)
- [Publication and download](publication.md)
- [A publication waits for every earlier collusion scan](scan-order.md). **Partly superseded** by [lost-region-at-close.md](lost-region-at-close.md)
- [A region that is lost at the close](lost-region-at-close.md)
- [Computing a teacher in worker processes](compute-workers.md)
- [The kernel, and what else is in C](kernel.md). **Partly superseded** by [native-scan-and-sums.md](native-scan-and-sums.md)
- [The scan's scores and the clipped sums at 6,000 sites](native-scan-and-sums.md)
- [What a waiting site costs](cheap-waiting.md). **Partly superseded** by [sites-at-scale.md](sites-at-scale.md)
- [Thousands of sites at one public port](sites-at-scale.md)
- [What an idle cluster costs](idle-cost.md)
- [Where teacher wait goes](teacher-wait.md)
- [Coding patches by finding](patch-coding.md)
- [From a shard's slice to the site](teacher-distribution.md)
- [Sharing the links between downloads](download-scheduling.md)
- [Keeping old versions as patches](old-versions.md)
- [Changing the proxy set](proxy-set-changes.md). **Partly superseded** by [named-array-order.md](named-array-order.md)

## The combining rule

- [Version 7 of the combining rule](combining-version-7.md)
- [Hard class labels](hard-class-labels.md)
- [Version 6 of the combining rule](combining-version-6.md). **Partly superseded** by [combining-version-7.md](combining-version-7.md)
- [Version 5 of the combining rule](combining-version-5.md). **Partly superseded** by [combining-version-6.md](combining-version-6.md)
- [Version 4 of the combining rule](combining-version-4.md). **Partly superseded** by [combining-version-5.md](combining-version-5.md)
- [Version 3 of the combining rule](combining-version-3.md). **Partly superseded** by [combining-version-4.md](combining-version-4.md)
- [Version 2 of the combining rule](combining-version-2.md). **Superseded** by [combining-version-3.md](combining-version-3.md)
- [The combining rule](combining-rule.md). **Superseded** by [combining-version-2.md](combining-version-2.md)
- [The collusion scan](collusion-scan.md). **Partly superseded** by [native-scan-and-sums.md](native-scan-and-sums.md)
- [Decoys, false families and the first release](concentrated-attacks.md)
- [Group limits that accuse nobody](group-limits.md)
- [Why the teacher narrowed to one feature](lock-in.md)
- [A support test for cells near their quorum](support-test.md). **Partly superseded** by [combining-version-6.md](combining-version-6.md)
- [Screening and disputes: three late defects](screening-and-disputes.md)
- [Disputes without an attack](disputes-without-attack.md)
- [The level of a provisional finding](provisional-levels.md)
- [Scattered positives, and the other misses with rosters](scattered-positives.md)
- [Added images with scattered votes lower the kept labels](scattered-added-images.md)
- [Attacks tuned against version 1 of the rule](tuned-attacks.md)
- [Open limits of accuracy and privacy](limits-of-the-rule.md). **Partly superseded** by [combining-version-6.md](combining-version-6.md)

## Privacy and access

- [Noise, and what it can promise](privacy.md)
- [The cluster key](cluster-key.md)

## Backups, restores and forks

- [One recovery path, lost receipts and the history ID](recovery-path.md)
- [Where a node keeps what must outlive its data volume](reference-directory.md)
- [What may never go backwards](high-water-marks.md). **Partly superseded** by [recovery-path.md](recovery-path.md)
- [Forks that only sites can see](site-witnessed-forks.md). **Partly superseded** by [recovery-path.md](recovery-path.md)
- [Retraction, key rotation and restore](incidents-and-restore.md). **Partly superseded** by [recovery-path.md](recovery-path.md)
- [Damaged backups](damaged-backups.md)
- [Backups and the witness in object storage](object-storage.md)

## Operators

- [The operator's interface](operator-interface.md)
- [The dashboard: problems first](dashboard.md)
- [Histories, alerts and site reports](history.md)
- [An alert for a teacher that flattens](flattening-alert.md)

## Sites

- [The built-in learner](built-in-learner.md)
- [The learner's recipe](learner-recipe.md)
- [Distributing the proxy images](proxy-images.md)
- [Which checkpoint becomes `best/`](checkpoint-selection.md)
- [The provenance of `best/`](provenance.md)
- [The agent](agent.md). **Partly superseded** by [learner-recipe.md](learner-recipe.md)
- [How the client notices a failed node](client-failover.md)
- [The caller names the proxy set of an array](named-array-order.md)
- [`image_ids` is read-only](read-only-image-ids.md). **Superseded** by [independent-check-0.5-sdk.md](independent-check-0.5-sdk.md)
- [One table reader](table-reader.md)
- [Reading prediction files](client-prediction-files.md)
- [Refusing ambiguous tables](ambiguous-tables.md)

## Benchmark methods

- [A load generator for 6,000 sites](national-load-generator.md)
- [The load generator and the teacher check](load-generator.md). **Partly superseded** by [national-load-generator.md](national-load-generator.md)
- [Measuring the rule in a closed loop](closed-loop-benchmark.md)
- [Evaluating the combining rule](evaluation.md)

## Measurements

- [What the first fixes of 0.6.0 cost a round](cost-of-first-fixes.md)
- [The national round on separate machines](national-run.md)
- [600 sites: release 0.4.0 against 0.5.0](figures-of-0.5.md)
- [Accuracy of versions 4 and 5 of the rule](accuracy-of-versions-4-and-5.md)
- [The figures of release 0.3.0](figures-of-0.3.md)
- [The figures of release 0.2.0](figures-of-2249c7a.md)
- [The figures of commit 039d992](figures-of-039d992.md)
- [Runs on the reference cluster](reference-cluster.md)
- [The full-size round against the baseline](baseline.md)
- [Speed and memory on separate machines](performance.md)
- [Where a national round's time goes](time-of-a-national-round.md)
- [Lost regions and 20,000 sites on 27 servers](faults-of-a-national-round.md)
- [Silent faults on 27 servers](silent-faults-of-a-national-round.md)
- [Each server change's own gain](single-changes.md)
- [What a round costs, and whether that grows](cost-per-round.md)
- [Timings of commands, SDK calls and curl requests](interface-timings.md)
- [One round in Flower and in Petrel](flower-comparison.md)

## Tests and independent checks

- [Fault testing](fault-testing.md)
- [Intermittent tests](intermittent-tests.md)
- [Chance failures in the fault tests](chance-failures-in-fault-tests.md)
- [Chance failures outside the fault tests](chance-failures-in-tests.md)
- [Injected delays, as a search for intermittent tests](delay-injection.md)
- [Independent checks of 0.6.0](independent-check-0.6.md)
- [An independent check of the forks and restores of 0.5.0](independent-check-0.5-recovery.md)
- [An independent check of version 6 of the rule](independent-check-0.5-rule.md)
- [An independent check of the SDK of 0.5.0](independent-check-0.5-sdk.md)
- [An independent check of scan order, vote version 1 and etcd in 0.5.0](independent-check-0.5-server.md)
- [An independent check of the site features of 0.5.0](independent-check-0.5-sites.md)
- [An independent check of the new features of 0.5.0 in one sequence](independent-check-0.5-features.md)
- [An independent check of the promises of 0.5.0](independent-check-0.5-promises.md)
- [Independent checks of 0.4.0](independent-check-0.4.md)
- [An independent check of the promises of 0.3.0](independent-check-0.3.md)
- [An independent check of version 3](independent-check.md)
- [An independent review of version 4 of the rule](review-of-rule-4.md)
- [A review of the rule without amplifiers among converged sites](review-of-converged-rule.md)
- [The tests that had been loosened](review-of-loosened-tests.md)
- [Where 0.4.0 departs from the promises of 0.3.0](departures-from-0.3.md)
- [Limits that stay on purpose](intended-limits.md)
- [Suspected defects that were not reproduced](suspected-defects.md)
- [Areas that nobody had tried](untested-areas.md)
