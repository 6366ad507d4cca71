# A host's new machine said that it had caught up while the old one still confirmed tips

    Findings: new
    Status: fixed
    Test: DuplicatedHostTest

**How it showed.** Foreseen by the developer of [the fence](duplicated-host-loses-tips.md), and shown on real processes by its second reader. An upload to the old machine ended just after the new one had started.
The old one was switched off, both hosts said that they had caught up, and the other's disk was replaced. Both tips that were confirmed in three such runs were lost, and no desk was warned.

**Cause.** The old machine's router takes about 10 s to notice a duplicate, and the new machine caught up in 2 s. The peer kept its streams to the old machine, so the new one was not told of the tip.

**Fix.** A peer's lineage shows which run of ours it talks to. While it names only earlier ones, the new run goes on reading that peer's log, does not say that it has caught up, and vouches for no earlier run.
That lasts for at most 20 s, by when the old machine is fenced. Without that limit, a peer with a full disk, which never catches up, would keep its own replacement from doing so.
`whatTheOldMachineSignsForInTheNewOnesFirstSecondsIsKept` and `orADeskIsWarnedIfTheNewOneHadNoTimeToCopyIt` failed before.

**Cost.** A restarted host has caught up only when its peers have read from it. On real processes five restarts took 6.3 to 7.8 s, against 5.0 to 6.6 s before. The protocol's messages are the same.

**Rerun.** On real processes, both tips that two hosts confirmed were kept. In five other runs the source was told of one receipt.

The limit of 20 s [has since gone](new-machine-catches-up-unread.md). An old machine that notices nothing [remains open](duplicated-host-noticed-late.md).

**Attacked.** Another reader repeated the case twice on real processes, and both confirmed tips were kept. Hosts that restarted or got an empty disk one at a time caught up, and nobody was warned. The changed test is as strict.
