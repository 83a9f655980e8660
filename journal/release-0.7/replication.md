# Replication

Each shard is a Raft group, with joint consensus, PreVote and ReadIndex. Raft assumes that a replica never forgets a vote or an
acknowledgement, and that one process speaks for it. Here any restart may bring an old disk, and any disk image may be started twice.
This page gives the rules that make up for that, every other departure from Raft, and why they hold. Guarantees says what a user may rely on.
The Raft library is etcd's, behind `replica/consensus`, whose tests pin each behaviour relied on here. The [stories](../../internal/core/replica/testdata/README.md) act the rules out.

An **incarnation** is one unbroken memory of a replica. A start begins a new one, unless it proves that it [continues](#resuming) the
last. An old disk and a twin are then the same case: two incarnations of one member, of which the earlier may still be running.

**Invariant.** Any two quorums that count share a member in the same incarnation, or in two of which the later holds all that the
earlier promised, and the earlier no longer counts. Raft's proofs need no more.

## Why a saved write survives a restart

1. A write is acknowledged only once a majority of voters, in three pools, have synced it. Only admitted incarnations count.
2. A replica that restarts with [proof](#resuming) that its disk is current has all that it acknowledged, in its log or in a checkpoint. That is Raft's own case.
3. Any other counts for nothing until it is [admitted](#admission) by an entry that the others commit. It then holds its leader's log up to that entry, and so the write.
4. So every majority that can elect a leader has a voter with the write, which refuses any candidate that lacks it.
5. If too few are admitted to elect anyone, [doubtful votes count](#when-too-few-are-admitted), but only in numbers that still include a good disk.

## The log and the commit

A **promise** is a vote or an acknowledgement, a replica's to itself included. **No promise leaves, or counts, before all that its replica has logged is synced** (`drain.go`).
Nothing else waits for the disk.

| Departure | Why it is safe |
|---|---|
| All of a node's shards share one write-ahead log, and one sync a batch (`wal`) | Batches become durable in order, and a promise waits for its replica's last |
| The library is told that entries are stable before they are. So a leader sends, commits and applies without its own disk, and a follower may apply before its sync | Only promises count towards a commit, so what is applied is durable on some majority |
| A follower takes routine appends and commits without the library, and makes the library's node again for anything else (`consensus/following.go`) | It takes only what its known leader sends in its term, and only if that fits its log. The node is made as at a restart. A test runs both ways in lockstep |
| An entry that no write waits for is synced with the next that one does, or after 20 ms | Its acknowledgement waits as long. To Raft that is a slow disk. Any other promise of that replica has the batch written at once |
| Applied rows stay in memory until a **checkpoint**, which frees the whole log | It writes rows, remembered replies and the applied index atomically, after the log before it is synced. It takes each replica as it was at some recent step, and first logs again the hard state and entries beyond that. It is handed to the disk before any replica is added, replaced or deleted |
| A commit is not enough for a reply. The entry must be **saved**: applied, and synced in three pools on a majority of each half of the configuration (`saved.go`) | It is stricter. Three voters commit on two disks, and a parked shard on one |
| Only the leader evaluates a write, on top of its uncommitted entries, and replicates the rows and the reply | An entry commits only with all before it in that leader's log. A leader takes no request until it has applied its first entry |
| A repeated write gets its first reply (`dedup`) | The reply is in the write's entry, and in snapshots; as a quotation, if the request has the same bytes. It is forgotten only once the gateway has given the write up, or the log's time is past its deadline, and either refuses a repeat |
| No append is sent only to announce a commit. The next append says it, or a [small message](#relaying-entries) | A late commit index delays only what followers apply |
| A follower also takes a commit index from a [gateway](#quorum-reads), and a candidate from another voter | It comes with a term, and is taken only if the log has an entry of that term there. By log matching, all before it is the same too |
| A commit index is synced only with entries, a vote or a term | It can be learned again. But it goes with every entry, so a log with two configurations shows the first as committed |

## Relaying entries

A write waits for three voters, so only three get it at once: the leader, and one **primary** in each other zone (`fanout.go`). A value thus crosses into each zone once.
To Raft all of this is delay, loss and repetition, so it bears on no promise.

| Message | How it goes |
|---|---|
| An entry for the other two voters | From the leader or the primary of their own zone, unchanged. It **rides** on the next frame that goes their way, or leaves by itself within 250 ms (`wire/riders.go`) |
| Their acknowledgements | They ride too, straight to the leader, after their own sync. A relay never answers for another |
| A commit index | At once to one follower if a client's write was acknowledged, and to all if the membership changed. Otherwise it rides |
| A write that has taken three times the node's median, twice the cell's [slow round trip](failure-detection.md#the-suspicion-timeout), and 2 ms at least | It is **hurried**: sent directly to every voter that has not acknowledged it |
| Configurations, admissions, appends of 32 KiB or more, and all entries during a move's joint state, a transfer or parking | Directly to everyone, at once |

A primary that is slow or keeps a ping waiting is joined by another voter. A follower whose relay has failed is sent its entries directly for 10 s.
So a saved write may have only its three copies for a quarter of a second.

## Elections

Timeouts decide only when to campaign, so none of this bears on safety (`election.go`).

| Departure | What takes its place |
|---|---|
| An idle shard is **quiesced**: no ticks and no heartbeats | Machines watch each other, once for all their shards. A follower campaigns when its leader's machine is silent or has restarted, or when a leader that it questions does not answer though its machine does. After a loss they [take turns](failure-detection.md#recovery-in-order) |
| Timeouts are not random at first | Voters take turns in the order of the configuration, those fit to lead first. Of two that ask at once, the one with the shorter log or the higher id gives way. Later tries are random, and ever further apart, but a voter tries at once when one with a shorter log, whose pre-vote it lacks, asks |
| A follower with a live leader ignores a pre-vote | It questions that leader instead. So one cut-off follower deposes nobody. If the leader's machine turns out silent, it answers then |
| A round of votes is never cut short | A candidate, and each voter that has agreed, waits a whole suspicion timeout from that round's start |
| Votes may go through a third voter (`hub.go`) | With several links cut, the voters that reach a majority may all have short logs. Such a **hub** passes on the requests of a candidate with a longer log that asks it twice, and the answers. Both go unchanged and name their true sender and receiver, so to Raft this is delay and repetition, and only a leader ever changes a log. A new leader that reaches no quorum first gives its log to the voters that it does reach, and a hub then wins. Older releases drop such messages |
| CheckQuorum needs no heartbeats | A leader steps down when no quorum's machines answer, or when for 3 s nothing has committed, or too few admitted voters answer for anything to. A large entry has the time that its links need on top of that. If it is then a learner, its own question tells its followers |
| **Leadership transfer** has stages (`transferstages.go`) | The successor must still win an ordinary vote, and no read rests on a lease. It is asked while writes go on. Then writes are held until it has every entry, for as long as those are on their way. If that took long it is asked again, and then it is told to campaign. A refusal ends the transfer, and so do 100 ms without an answer, which double with each failure up to 800 ms. The offer names that time, and the successor's acceptance lapses as soon, so it ignores a late order. A leader that a late campaign deposes stands again at once |

## Membership

| Departure | Why it is safe, or needed |
|---|---|
| An entry holds the whole next configuration. It changes learners, enters a joint configuration, or leaves one | Every replica checks that (`membership.CheckSuccessor`). The next step follows from the configuration and the members' health, so any leader finishes a move |
| A configuration takes effect when it is applied, as in etcd, and not when it is appended | A leader proposes one only after applying the last and its own first entry, and nobody campaigns with a committed one still to apply. So those in use are at most one step apart, and their quorums meet |
| A voter tells a candidate of a configuration that has committed (`Settled`), and a leader follows the end of a joint one with another entry | A replica could otherwise stay in a joint configuration that has ended, and wait for votes that are gone |
| A leader hands over before the step that would take its own vote | Its successor gets the planner's order again, or finds the step itself. So the shard is not joint while it changes leaders. It does so once for each step, since the successor may be due to go too |
| If no voter would be as good a leader, a transfer has failed, or the lead has come back, it hands over inside the joint configuration, once a majority of the new half holds that | The shard is then never without a leader, and the successor needs no older log to commit |
| An outgoing leader that has not handed over within a second commits the end of the joint configuration, and steps down | That is Raft's own way. It costs an election, and nothing else can be done for a shard while it is joint |
| Before a leader promotes a standby or adds a future voter, that machine must have answered it within a second. If it does not, the leader hands over, once for each step (`reach.go`) | The planner knows only its own links. This decides only when a step is proposed |
| A joint configuration is proposed only once a majority of its new voters has confirmed a round of ReadIndex, begun after the step was chosen (`muster.go`) | The old voters alone commit it, and nothing commits afterwards without the new. So a shard does not come to depend on a machine that died before the step was chosen. If they cannot answer, the step is chosen afresh. A step that only replaces silent voters needs no round, since those that commit it are a majority of the new ones too, unless a silent one returns just then. This too decides only when a step is proposed |
| A removed replica is deleted only once its shard can save writes without it (`removal.go`) | Until then it is kept, blank on its disk too, for a recovery to find. Ids are never reused, so any member can tell it of its removal |
| An operator's `recover` makes one survivor the only voter, with its whole log taken as committed | Its term, version and id leap past any that the lost machines reached, and those are fenced. Nothing is served until it is saved again. This can lose writes: see guarantees |
| From format 4 on, a rebuilt configuration lists the ids that its recovery **skipped**: from the first that no survivor knew of, up to its own (`Config.Foreign`) | A replica with a lower id was inspected, fenced or removed before. One with a skipped id joined a history that went on unseen. It does not count as removed, so no leader's notice and no planner drops it, and it takes no snapshot in its place. Every saved write of that history is on a majority of it, and so on such a replica or on a machine that was fenced and sets its data aside, unless that majority was inspected |
| A shard with two histories takes no request (`planner/fork.go`) | Both may have saved writes. Once the older has been seen to serve, the planner has every node refuse the shard's requests, and orders nothing for it, while any of its skipped members answers, or it has an unfenced majority and has had a leader within 30 s. It orders nothing for a rebuilt shard for up to 5 s while a machine that has just appeared has not reported. A new planner keeps up a refusal that nodes report, while any machine reports a skipped replica. A node's refusal ends on the planner's word, or after 10 s without any |
| Any other replica of a history that still serves takes no snapshot and no removal from after the recovery (`replica/fork.go`) | A planner may have heard only one side, and an earlier format lists no ids. The replica gives way once it has had no leader for 10 s, or no majority is left without the voters that are silent, fenced or have answered from after the recovery. Refusing only keeps a copy longer |

A cluster is founded only while its machines are **pledged** to that `init`: the seed, and the 64 of lowest id that wait there (`admin/pledges.go`). A machine has one pledge at a time, for 20 s,
and a seed founds only within 10 s of its own. So two commands whose seeds share one of those machines, and which both reach it, found one cluster.

## Standbys

A shard's **standby** is a learner that stays one until a voter is to be replaced (`membership/standby.go`). It adds no rule to Raft. The flag in the configuration
changes only when the learner is promoted and how its entries travel, and no quorum, attestation or acknowledgement reads it.

| Claim | Why it holds |
|---|---|
| It counts for nothing | Commits, elections, ReadIndex, admissions and the gate on acknowledgements all count the halves of the configuration, and it is in neither. It gives no attestation, never campaigns, and is in no gateway's route |
| Promoting it loses no saved write | It enters by a joint configuration, as any learner does. That ends only with entries that a majority of the new voters hold, and they then hold all that was saved before |
| Promoting it stalls no write for a snapshot | The leader swaps it in only if it is admitted, owes no answer from over a second ago and is within 1,000 entries, and only if the members that are able make a quorum of both halves. Writes may wait for it to take those entries. Otherwise the order makes it an ordinary learner, which is swapped in once it has caught up |
| An old disk or a twin does no harm | It is doubtful after a restart and must be admitted, exactly as a voter must. A doubtful one is not promoted |
| A voter may become the standby | A replaced voter whose machine is not leaving stays on as the standby, with its id. That is the demotion of parking. It has forgotten nothing, so it can be promoted again, and its old votes and acknowledgements stay true |
| A stale or second planner does no harm | Orders name the configuration that they expect, and each step is checked by every replica |
| It needs no planner to save a majority | The leader promotes it unasked when the shard has fewer than five voters, or a voter's deadline is 3 s away. That comes before parking |
| No write waits for it | It takes its entries as the last two voters do, and is never hurried. It does cost the leader one more copy of each large append. Its leader drops it if writers outrun it or its machine is full, and holds back or refuses no write for it |
| An older release never meets one | A leader adds one only from cluster format 2. The founding seed decides once whether the first placement has them, and tells every founder |

A recovery may choose a standby, if its log is the longest left. It is never taken as proof that no write is missing, since it was in no quorum.

## Snapshots

| Departure | Why it is safe, or needed |
|---|---|
| The leader sends none. It names a least index, and the member fetches one from any replica, even a doubtful one | A snapshot has only applied entries, which have committed |
| A replica refuses a snapshot whose last entry is in its log (`install.go`) | Its log may go on with entries that it has acknowledged. Otherwise the rest of that log never committed, so it keeps its term and vote, and has forgotten nothing |
| Every replica keeps the log that follows a snapshot on its way, in the **spool** on disk if memory is short (`catchup.go`) | A new leader then needs no second snapshot. No promise rests on the spool |
| Meanwhile writers get a fixed allowance, plus half of what that member acknowledges | The member gains on them, so it catches up under any load. That holds for a slow voter too, which is passed over only once it has caught up. A standby is dropped instead |

## Admission

1. A new incarnation is **doubtful**. It draws a random nonce and puts it on its messages. It follows a leader as usual, but its votes,
   acknowledgements and read confirmations do not count.
2. A leader that sees a new nonce appends an **admission entry**, which names the member and the nonce. For a voter it first commits an
   empty entry without that member, so a twin cannot silence a voter that the shard depends on.
3. The replica is **admitted** once that entry has committed without it and it has applied the entry durably. The entry's index is its
   **fencing token**, which all its messages carry from then on. The token is part of the message, so a relay does not change it.
4. A leader or candidate counts a message only if **its own log**, committed or not, has no later admission of that member. It answers
   any other with `Superseded`. A replica that hears so, or finds a later admission in its own log, becomes doubtful with a new nonce.

| What could go wrong | Why it does not |
|---|---|
| The new incarnation has forgotten an acknowledgement | Whatever that helped to commit is in the leader's log before the admission entry, which the replica holds |
| It has forgotten a vote | A candidate with that vote lacks the entry, and a majority that leaves this member out now refuses it |
| The old incarnation wakes and votes | Every majority has another member that holds the entry. So any candidate that can win holds it too, and rule 4 drops the vote. Waiting for the entry to be applied would be too late |
| The old incarnation acknowledges or confirms | A leader of the entry's term or a later one holds the entry. An earlier leader was deposed by a quorum in which the new incarnation did not count |
| The old incarnation leads, and counts itself | Then its term is earlier than the entry's, so a majority that leaves it out refuses it |
| A write is called saved on the old incarnation's word | A member counts towards no saved write while its leader knows it to be doubtful, and then holds the whole log |
| A twin is sent a vote that was cast for the other's log | A vote echoes the run of the process that asked, and a voter never repeats a vote |
| A heartbeat's commit index rests on the other's acknowledgements | It comes with that entry's term, and a follower takes it only if its log matches |

A replica that is new on its node, or one with a damaged log, is **blank**: it is known to lack what its id may have promised, and counts for nothing until it is
admitted. That is stored, so a restart does not end it. A deleted replica that comes back by accident is blank, so there are no tombstones.

A replica with [damaged rows](storage.md#damaged-rows) has forgotten no promise, so it goes on counting while it is mended in place (`mend.go`). It keeps its readable rows as of a stored entry S,
and takes the others from one or more replicas, each as of an entry P at or after S. It uses each patch only once its own checkpoints have passed its P, and if its log has P's term there. Every row that changed
after S is then in a newer table, which hides them all, and every other row is the same at S and at each P. So the result is exact.
Without a leader, it tells the other members of the last entry that it has applied (`Settled`), and takes a patch's P as committed unless a recovery lies between them. An applied entry has committed, and each acts only if its log has that index and term.

Without room for that it counts until its leader lets it delete itself (`damage.go`). That is
safe at any moment, since it returns blank. The leader first swaps in the standby, or waits until the others can save writes, only so that the shard keeps its majority.

## When too few are admitted

After a power loss everywhere no majority is admitted. Doubtful voters then count, for the election and again for the admission entry,
in either of two ways. Each half of a joint configuration is judged alone (`cluster.Tally`).

- **Every voter agrees.** This needs no long wait. The candidate's log is as long as anyone's, so one good disk among the three that held a write is enough, and two old disks do no harm.
- **A majority agrees even without any one doubtful voter,** counting only those that have been doubtful for 65 s, and that have run since the founding. Those have forgotten nothing, unless a twin has spoken for them, and one such does no harm.
  A voter that refuses because its log is longer vetoes this for as long again.

Any other doubtful voter, even one whose disk is empty or shows a graceful stop, waits for the absent one or for `recover`: with two old disks among the four, nothing that answers would know of a write that those two and the fifth had saved.
A recovery fences the absent machine, which sets its data aside if it returns.

A lone doubtful voter never counts: its disk may be from an earlier parking, and no other voter can say.
Nor does the only incoming voter of a joint configuration while it is doubtful. It may have left that configuration and gone on alone, which the outgoing voters would not know.

**Disks that are known to be old.** A node numbers the batches of its log, and every few seconds tells its **witnesses** the last one that it synced.
These are up to six machines of its cell, on-demand ones first. A node that starts asks the whole cell, and its doubtful replicas
count for nothing for a second, since its own table may not list those that know better. If any machine remembers a later batch than the disk holds, the node logs
it and stores it. Its doubtful replicas then only fill up "every voter agrees", where the rest must still meet every majority. So three such disks of five stop
the shard. This can prove a disk old, and never proves one current. It is held against a replica until that is next admitted, whatever restarts follow.
Batches written on a disk so marked count only against marked disks: a second rollback is noticed, and the right disk can still be put back.

## Resuming

A start that proves both that its disk holds every promise of the last run, and that it is that run's only successor, is Raft's ordinary
recovery from a crash. Replicas that were admitted keep their tokens and count at once, also a lone voter or the third of five. Rule 4 still
applies to them, so a proof never overrides a later admission. There are two proofs, and a run leaves only one of them.

| | After a crash of the process | After a graceful stop, with or without a reboot |
|---|---|---|
| The disk is complete | After each sync, and before any promise that rests on it leaves, the node writes the batch's number to a **mark** in the machine's memory (`/dev/shm`). No disk image holds it. The disk must have that batch of that run | The node stops promising, erases the mark, and then writes a **stop record**, which names its witnesses. Any disk that has the record has all before it |
| There is one successor | The mark is locked while a process runs, and the successor overwrites it before its first promise | The successor claims the record from those witnesses. Each grants it to one claimant, durably. It needs a majority and one more (4 of 6), so two claims share two witnesses, and one of those may be on an old disk itself. A disk that the cell knows to be old does not resume |

The mark vouches for the log, and the log for the [manifest](storage.md#the-manifest): a replica's first promise after an install or a rebuild waits for a batch that names that edit.
A manifest that lacks it is damage, and makes the node's replicas blank.

A proof covers only the admissions that the last run could use, since the log may also hold one that a twin was given. A **lineage** tells them apart. It is a random number
that a run draws, or keeps if it resumes from the mark, and it is the high half of each nonce. The mark and the stop record list the lineages whose admissions the run used, and a replica
resumes only if its latest admission has one of those. A run that resumes from a stop record begins a new lineage, and adds the old ones to its list.

A node claims under its lineage, so from format 5 a stop **hands on** a claim that is still open: the record names that claimant. A successor finishes the claim in that name, which shuts out
every start on an earlier image, and then claims the next number in its own, which shuts out every other start on this one. Meanwhile the mark stays, under a new lineage, so that no earlier image
can claim in that name. The record lists no lineage that the mark does, so no admission has both proofs.

No replica campaigns in that first second, so that a node which a recovery has fenced hears of it first.
Its cell may have no machine left that it knows, so from format 3 on each row of the atlas lists its cell's fenced machines. Rows are merged so that this list only grows, whichever stamp is later.
Every node and gateway ignores those machines, and a node answers each of their frames with the list (`node/outcasts.go`). With several cells, the second lasts until another cell has answered, or for 10 s.
A survivor gives up an open claim when a recovery fences others, so a shard that was found to have no majority never regains one beside its rebuilt self.
When the whole cell has been told to restart, machines that have stopped since a node's signal are still its witnesses.
A machine that is leaving is a witness only to a node that has a notice too, lacks others, and finds six such with at most two in any other zone. A node with fewer than two witnesses keeps its mark when it stops, and writes no stop record. Without a proof a start is simply doubtful. The code is in
`replica/{doubt,admission,ballot,resume}.go`, `replica/wal/marks.go` and `node/{restart,witness}.go`.

## Twins

Safety needs nothing more than the rules above. For the cluster to heal, one twin must go. Records are ordered by version and then by boot, so all tables keep the same one. A node that finds a newer record of itself in the
cell's gossip outbids it, and names the boot that it outbid. A node that finds *its own* boot named so has proof of a twin that ran at the same time, which no record from
an earlier run can fake. Such a record is passed on to it even if its own is newer.

It then pings the twin and the cell, and asks for the answers at its own address, since frames for its id may all reach the twin (`node/twin.go`). It gives way once the twin has answered, and so has a majority
without it of each shard that it is admitted to, in the configuration and any later one in its log.
A voter counts if it says that it is admitted, has applied that configuration, and is not deciding about a twin of its own. The process logs that it gives way, sets its data aside and joins as a new node. That is usually the twin that started later.
Without those answers it outbids the twin after about a second. A process that is deciding does not answer its twin, so they cannot both give way.

A doubtful replica does not keep its process, even if its log is the longer of the two. Twins that cannot reach each other both stay.

While a shard has no majority, both twins may stay. Each node gives `recover` the address of any twin that it has met, and the last other address at which it has seen any node, its own on its disk too. If another process answers there, `recover` inspects both and rebuilds nothing
until one is stopped (`admin/twins.go`). It does not find a twin at an address that no survivor has seen since its own start, or one that does not answer the command.

## Parking

A shard whose deadlines, 3 s away, would leave fewer than three voters stops its writes, waits for those in flight to be saved (it is then *sealed*),
and demotes the doomed voters, so that those that stay are a majority. It serves reads, and takes writes again when it has three voters that stay.
The leader [keeps the writes in flight short](notices.md#under-load) beforehand. A staying voter that still lacks committed entries after a second is demoted too.

A shard is not left to one voter that has 30 s or less itself, while no machine of the cell stays, if that looks like a shutdown of all: the last node has no witnesses, so alone it would never count again.
It looks so if the voter outlasts those that are due by at most 5 s, or if the leader has no notice from its cloud and the cell's deadlines up to that voter's are at most 5 s apart. Otherwise the shard parks, since new machines may yet come for it.

Each voter that stays must first acknowledge a fresh entry. But it can die the moment after, so where two stay, one doomed voter is kept as a **tie-breaker**
until it falls silent. If one of the two has died, the other and the tie-breaker are a majority, and park the shard again on the one. The tie-breaker saves no write, so the shard
refuses them meanwhile. Parking thus makes a shard depend on a second machine only when the others are really gone.

After that both are needed, although each holds every saved write. Neither can tell the other's death from a partition, so if either could go on alone,
both might: one would gain members and take writes while the other served old values. Only a third voter can settle that, and every voter holds rows.
The same holds for a shard that parks on one, from the moment of the proposal: if that voter dies, the others wait for it even if their notices are withdrawn.

## Writes that were given up

A write is given up when it ends as `UNKNOWN`, or its caller leaves. It gets no further attempt, but an earlier one may be in a queue or in a log that has yet to commit.
So its gateway *fences* it before any later command on its hash tag (`router/fence.go`). Nodes need nothing but the **floor** that every write carries: the number of that gateway's
oldest unfinished write to the shard. Once an entry has recorded a floor, a leader with that entry refuses the gateway's writes below it.

| A later | Waits until | Why that is enough |
|---|---|---|
| Write | The floor has passed the given-up write | The entry that holds the later write holds that floor. The given-up write is before it in the log, or never in it |
| Read | A write with such a floor is saved. The gateway sends an empty one | Every later leader has that entry. If the given-up write is before it, it is saved too, and the read sees it |

- A shard forgets a floor once its log's time has passed the deadline of the write that brought it. That deadline is never before the given-up write's, which is then refused as late. No clock needs to be right.
- Every attempt lapses 50 ms before the end of its write's hold, and a write that may have applied is not answered `UNKNOWN` before that end, unless two nodes have failed under it and its fence is saved. So from then on it is in a leader's log or never will be, and any entry that is confirmed later, through any gateway, follows or replaces it. This alone rests on clocks: the leader's agreed time, when the attempt arrives, must not be over 50 ms behind the gateway's as it ran when that was sent.
- The deadline is at the same moment, but errs late, since it cannot be changed once an attempt may have applied. It counts from the latest time that the shard may have. A lapse errs early, since the next attempt can have another. It counts from the gateway's agreed time, or from what the leader said in the last 5 s, and is not judged by the log's time, which can stand still.
- The floor rises only as older writes end, so a fence fails none of them. They end within a hold.
- A write that is answered or refused after all needs no fence. Where none can be saved, reads of that tag wait and get `NOTAPPLIED`, and other tags are served. They wait only 200 ms if the shard has failed for a whole hold and still refuses the empty write.
- A sealed shard logs the empty write, and answers once it has committed. Every later leader then has it, short of a `recover`, and all writes before it were saved before the seal.
- A gateway keeps two numbers for each fenced tag until the shard's next saved write. Beyond 65,536 tags it fences whole shards, as it does for a `FLUSHALL`.
- A client may reconnect before the old connection's reader has seen its end. So each reader asks the kernel for closed connections after it reads, and gives up their writes before it goes on (`gateway/look.go`). The same look finds the sockets that have a backlog.
  While a close [may be hidden](gateway.md#closed-connections) behind unread input, or a batch outlives its caller, the gateway itself holds later commands on those tags until the writes have ended (`gateway/fences.go`).

No fence holds up another gateway. For those, each attempt carries the time when it was sent, a leeway, and one of 4,096 groups of tags (`router/stamp.go`, `replica/overtaken.go`).

| A leader refuses an attempt as | If | So |
|---|---|---|
| `Overtaken` | It has logged a write of that group that was sent over the leeway later, or has come into office that much later | A write that was given up before a later one was sent gets no further attempt, and this one does not land after it |
| `Lapsed` | It is 12 s old, its hold is over, or its gateway is stopping and has given its writes up | A stopping gateway's `UNKNOWN` is as final as any other, whatever the hold |
| `Early` | It is dated over 100 ms ahead of the shard's time, and by the leader's own clock it is that far ahead too, or late | A gateway that has a wrong idea of the time learns the right one |

- All three refuse one attempt, after the check for a repeat. The write keeps its number and deadline, so it still applies once. Wrong clocks cost a round trip or this protection, and never a saved write.
- A leader counts no write as sent later than its own time, so one fast clock sends no other gateway's writes back. An overtaken write's next attempt has twice its delay as more leeway, so it cannot starve.
- A write may be passed while it waits for a lock, the disk or a worker, so the leader asks before each evaluation, and after a light job. A slow job that has been passed by a change to its rows runs again, and is asked then. Its next attempt keeps its claim.
- The times are in the leader's memory only. A new leader takes every tag to have been written just as it became ready.
- A write without a tag is in every group. A prepare overtakes others, but is never sent back: without its gateway it commits nothing.

## Reads

No read relies on a clock or a lease. There are two kinds, and the gateway falls back from the first to the second.

### Quorum reads

The gateway asks three voters at once, and decides itself, in one round trip (`router/poll.go`). Each gives an **attestation** for its log as it is when the
request arrives, which is after the read began. One of them, normally the one in the gateway's zone, also evaluates the read.

| An attestation has | Meaning |
|---|---|
| Epoch | The version of the applied configuration, and the latest fencing token in it |
| Voters | How many that configuration has |
| Term | The voter's current term |
| Written | No entry of its *log* after this index, committed or not, changes a row with the key's hash tag. It may be too high |
| Time | The latest time in any entry of its log |

A replica gives one only if it is an admitted voter, its configuration is not joint or parked and has at least four voters, and its log holds no
configuration or admission that it has yet to apply. A majority of four voters is in three pools, so there an entry that has committed is also saved.

A value comes with the attestation of the replica that evaluated it, the index that it had applied, and the earliest expiry that it took to be in the future.
A replica gives no value if it finds a key expired by its clock but not yet by its log, or reads a row outside the tag's bucket. Tags share 127 buckets, and a read
with no tag counts every entry as a write. A worker evaluates on a fixed view, taken together with the attestation. The gateway returns a value once a majority of voters, in that value's epoch, all pass one of these tests:

1. **Any replica's value:** their `Written` is at most the value's index, and their `Time` is before its earliest expiry.
2. **A leader's value,** if it has applied an entry of its own term: their term is at most that leader's.

| What could go wrong | Why it does not |
|---|---|
| A write was acknowledged, or seen by a read, before this read began | It had committed, so a majority's logs held it, and one of them is among the attestations. Under test 1 its `Written` then requires a value that includes the write |
| That write committed in a later epoch | The entry that ends this epoch committed first, on a majority of this one. One of those is among the voters asked, and would have given no attestation, or one of another epoch |
| It committed in an earlier epoch | Its entry is before the one that began this epoch, which the value's replica has applied |
| A superseded twin answers | An admission begins an epoch, so this is the case of a later epoch. The same holds for removed replicas |
| A replica from before a `recover` answers | Its machine is fenced, so gateways ignore it, and a process that starts attests nothing until its cell has answered. As for writes, the machines given up must really be off |
| A key was seen to expire, and a slower clock brings it back | Nil is answered only after an entry with that time has committed, so some `Time` shows it |
| The value has a write that is later lost | Only applied entries are read, and here those are saved |
| The leader of test 2 was deposed | Its successor was elected by a majority, whose terms are then higher. If that was only after the read began, so were the successor's writes |
| A new leader has an old commit index | It uses test 2 only after applying its own first entry |
| An old attestation counts for a later read | An attestation names the call's sequence number, which a gateway never reuses |
| A hot key never settles | Attestations are fixed when they are given, and test 2 does not look at `Written` |

| Try | When | Who is asked |
|---|---|---|
| 1 | At once | The zone's own replica for the value, and the leader and one more, in the zone if there is one. The leader adds the value only if the zone's replica may lack the key's last write |
| 2 | After three times the median read, and 2 ms at least | A stand-in for each that is late, and one voter for the value unless one in hand may yet do |
| 3 | As long again | Every voter. After ten times as long, and 80 ms at least, the read goes to the leader, but a late answer can still settle it |

Tries 2 and 3 and the step to the leader wait for the [budget for reactions](overload.md#the-budget), but a read goes to the leader by half of its hold at the latest.
A voter declines a poll that has waited a second for a worker. While the nodes are saturated and requests share frames, most reads skip the poll.

So short of overload no read waits for any one machine, unless the leader is away and no other replica knows that the key's last write has committed. A leader tells
one follower so in the step in which it acknowledges the write.

To keep values in the zone, a gateway passes on the latest term and index that a leader has answered it with. A follower commits its entries of that term up to that index.
A follower's own term and index are never passed on: it may know of a commit from a later term, which says nothing of its own term's log.

### Leader reads

A joint, parked or unsure shard, a key whose expiry is not yet in the log, and a gateway that cannot reach a majority use Raft's ReadIndex. The leader asks a quorum whether its
term is still current, in a round begun after the read arrived, evaluates the read, and answers once all that it could have seen is saved.

## Transactions

A command, script or `MULTI` whose keys lie in one shard is one write or read, whatever its tags. One whose keys lie in several is a **transaction**: a two-phase commit
that a gateway or Go client drives (`redis/txn`), and that the shards finish among themselves if it stops. It needs cluster format 3. Its shards are its **participants**, and one of them
is its **home**, whose log holds the decision. No step rests on a clock: timeouts decide only when to abort or to ask.

### Steps

Each step is an ordinary write: it applies once, and is answered only when it is saved. Every attempt at a transaction has a new id.

| Step | Sent to | What the leader logs |
|---|---|---|
| 1. **Prepare** | Every participant at once, the home too | It evaluates its share of the commands. It logs a **lock** on every key that they read or wrote, present or not, and **stages** the changed rows without applying them. The reply has the commands' replies. Over 512 bytes of those are not logged, so if they are lost the gateway begins another attempt |
| 2. **Decide** | The home, once every prepare has succeeded | If the transaction is still prepared there: its staged rows, the end of its locks, and a **commit record** that lists the other participants. Otherwise it answers *aborted*. The client is answered after this step |
| 3. **Commit** | The other participants | The staged rows, and the end of the locks |
| 4. **Forget** | The home | That some participants have saved their commit. The record goes when all have |
| **Release** | Every participant, in place of step 2 | The end of the locks. The staged rows are dropped |

A gateway that has sent *decide* releases only if that was certainly refused or answered *aborted*. A failure before *decide* is `NOTAPPLIED`, even that of a prepare whose own fate is unknown.
Only a *decide* without an answer is `UNKNOWN`. It needs no fence: every key stays locked until the outcome is fixed, so later commands wait for it.
No step is submitted twice under one id: only the router repeats it. *Decide* is sent even if nothing is staged, since only it shows that no lock was lost on the way.
A transaction's first prepare for a shard waits behind all of the gateway's [given-up writes](#writes-that-were-given-up) to that shard, and a read of several tags behind those to its tags. No other step waits at a fence, and none raises one.
If the home has not answered its prepare within 400 ms, the gateway releases the other shards while it waits, also those that answer later.

Locks, staged rows and commit records are replicated state beside the remembered replies (`replica/txns`). So elections, moves, snapshots and restarts keep them, and a command on a shard without locks pays one test for nil.
Staged rows leave out the shard's counts of keys, which are added at the commit. A prepare is refused for want of space or memory, and a commit never is.

### What a lock stops

Locks are exclusive, and are on keys. A request that touches a locked key waits at the leader, also a read (`replica/locked.go`). After 200 ms it is refused as `Locked`, and sent again until its hold is over.

| Path | Rule |
|---|---|
| A write | It is evaluated against the locks at the end of the log. For a write on a worker, a new lock counts as a change to the key |
| A quorum read | A prepare counts in `Written` for each locked key, and a replica that finds a lock gives no value. So no poll settles on a value from before a saved prepare |
| A leader read | One that finds a lock in the applied state is evaluated again at the end of the log, once the key is free there. It is answered when that much is saved |
| `SCAN`, `KEYS`, `DBSIZE`, `RANDOMKEY`, a flush | Each step first waits for the transactions that were prepared in its shard when it arrived. So it sees every one that was acknowledged. A flush also waits for each key that it removes |
| Expiry | A transaction sees a key as of its prepare. Nobody can see the key expire while it is locked, and the sweep passes it over. A lifetime that a transaction sets begins at the prepare |

So from its last prepare until its decision a transaction holds all its keys, and none is seen again without its effect. It takes effect at the decision, which is between its start and its reply.

### Waiting in turn

A transaction has a **rank**, the time of its first attempt with 20 bits that break ties, and a request outside one has the time of its arrival.

- A prepare waits for a younger holder. If the holder is older, it is answered *conflict*. Its gateway then releases everything, and begins the next attempt with that shard **alone**, where it may wait for anyone since it holds nothing.
- So a holder waits only for younger ones, and there is no deadlock. The oldest never gives way, and every transaction becomes the oldest.
- When locks end, the requests outside transactions go first, and then prepares by rank. A key for which an older request has waited counts as held by it, so one that needs several keys is not starved.

### Settling

A prepare states its **patience**: 400 ms, more for a large transaction, and more after each abort. A leader that has seen a transaction open for that long acts by itself (`replica/settle.go`), and repeats that until it is gone.
Shards tell each other by **errands**: steps that nodes pass on to a shard's leader, by way of its cell's planner (`node/errands.go`). They may be lost, late or repeated. An errand is answered only from saved state.

| A leader has | It |
|---|---|
| A prepared transaction whose home it is | Aborts it: drops it, and raises its **horizon** |
| One with another home | **Asks** the home. With a commit record the answer is *commit*. If it is prepared there, there is no answer yet. Otherwise the home raises its horizon, and answers *release* |
| A saved commit record | Sends *commit* to each participant that it lists. That one logs an entry even if it has nothing left to do, and then answers *forget* |

Every attempt has a **birth**, a number that its gateway takes from its clock. A home's horizon is the latest birth that it has aborted, and it refuses to begin preparing a transaction that was not born after it. The refusal names the
horizon, and the gateway tries again with a later birth.

| What could go wrong | Why it does not |
|---|---|
| One participant commits and another releases | *Commit* follows only a saved commit record. *Release* follows only a gateway that will never decide, or a saved state of the home with no record, no prepare and a horizon at or past the birth. From that state no *decide* can succeed |
| The question overtakes the home's own prepare | The horizon then refuses that prepare |
| The record is forgotten while a participant still has its locks | A participant counts as done only once an entry that it logged after the *commit* arrived is saved. A deposed leader that never saw the prepare can save none |
| A late question finds the record forgotten, and draws *release* | Every participant has committed, and has nothing under that id |
| A prepare lands after its *release*, or after the locks were settled | It is never decided, since its gateway has left that id or the home has aborted it. It is settled in its turn |
| A slow gateway decides after its locks were taken away | They are taken away only after the home has aborted it |
| The home cannot be reached | Only that transaction's keys wait, with `NOTAPPLIED`, until it can |

### Commands that need keys of several shards

`MSET`, `MGET`, `DEL`, `UNLINK`, `EXISTS` and `TOUCH` are cut up by shard, and a command on one shard's keys runs there. If a transaction has any other command, such as a script or `RENAME`, all of it is **computed** in one place:

1. The prepares lock the keys and return their rows: a large collection's first row only.
2. The home evaluates the commands on those rows, as a read that looks at nothing else. If it lacks rows, the gateway fetches them and asks again. A loop of pops also gets the nodes that lie next in the order (`command/readahead.go`). A collection whose rows keep being missed, beyond three ways down its order, is fetched whole, if it fits (`command/gaps.go`). So are all of several collections, once that costs less than the rounds have. If the image overflows, the attempt is repeated once without guesses at other keys, or without the small collections that come with their keys if those overflowed it. If it lacks a key, such as one that a script has named, the gateway locks that too, and after several such rounds the keys whose names start alike.
3. A second prepare stages each shard's changed rows. Then comes *decide*.

Each run must name the same rows, so `TIME` and random choices come from the shards' first prepares. `TIME` is the latest of their readings, taken under the locks, and each shard's clock passes it when its changes are staged.
New rows carry the stamp that their own shard gave its prepare. The commands run at the latest of the participants' times. If they take anything for expired that is not so by the earliest,
the attempt keeps its locks, and stages only once each shard has answered a read that puts that time in its log. After 250 ms without that it is released and repeated.
A watch is checked in its shard's first prepare, which also names the next expiry of what it has read. If the commands rely on that time having come, the attempt is repeated.

### Reads across shards

A transaction that only reads logs nothing. It reads every shard, noting each key's version, and when all have answered it checks every shard's versions again. Both are ordinary reads, which wait for locks.
If nothing has changed or expired, all the values held together between the two rounds. An absent key has no version, so it passes only if its shard has deleted no row since the first round, or else still has in memory all that it has deleted since, and not that key. After five failed checks, the transaction takes locks as a write does.

### Pipelines

A connection's commands take effect in order because it has one batch in flight at a time, and a batch is a transaction. Each command has its own reply, and one that fails changes nothing, as in `MULTI`.
If a shard refuses the batch or its replies are too large, all of it is released, and the commands are run again in smaller batches, those of that shard alone. An unanswered *decide* is shared: every write of that batch gets `UNKNOWN`.

| A batch | Goes |
|---|---|
| That would take no longer one command after another, such as three writes | So, without locks |
| That meets a conflict | In a **convoy**: one transaction for all such batches of that gateway, which would otherwise take turns at their hot keys (`txn/convoy.go`) |
| Whose convoy is refused, waits 400 ms for a shard, or gives way four times | In smaller pieces, for up to a second |

### Parking, recovery and backups

| Event | A transaction in flight |
|---|---|
| A move, an election or a restart | Goes on. A new leader counts its age against the patience, but leaves it a quarter |
| Parking | The leader first takes no more prepares, and settles those it has at once, for up to 300 ms: it aborts its own, and asks the other homes to abort theirs. A parked home still answers from its records and its horizon. Once sealed, a shard also logs *abort* and *release* when they come as errands, and answers once they have committed. They acknowledge no write, and only `recover --accept-data-loss` can lose them. It applies a *commit* that comes as an errand too, since the prepare and the decision are saved. But it answers none, so the home keeps its record until three pools hold the rows |
| `recover` that loses nothing | Goes on, or is settled |
| `recover --accept-data-loss` | A lost prepare or commit record is a lost write: the transaction may be left in some shards and not in others. No lock is left behind |
| A backup or export | Is in it whole or not at all, by the cut below |

Shards are copied at different moments, so a backup takes them at a **cut**, as in a Chandy-Lamport snapshot (`backup/cut.go`). It draws a number above any that a shard has heard of, and tells each shard before it copies it.
Every step and every answer carries the highest cut that its sender knows of, and a shard logs a higher one before it does anything else. It **crosses** the cut with its next step of a transaction.
The backup holds each shard as it was at any time after it heard and before it crossed, so replicas keep a snapshot from just before that entry (`replica/cuts.go`).
A transaction that is prepared in such a copy is applied to it if the copy of its home has the commit record, and is otherwise left out.

| The home's copy is from | Then |
|---|---|
| After the decision | The decision had heard of no cut, so every prepare was before its shard's. Each participant's copy has the transaction committed or prepared. If prepared, its *forget* carries the cut, so the home's copy still has the record |
| Before the decision | Every *commit* carries the cut, so no copy has it committed |

A shard that takes no writes is copied without being told. That copy is as good as one from before it crossed if it took no step in between but to drop a transaction, which the backup checks at its end.
