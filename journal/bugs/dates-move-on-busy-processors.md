# Stored dates moved though no clock had stepped

**How it showed.** `go test ./...` failed once on two cores, since `PEXPIRETIME` was 51 ms early after a restore. Another time `PTTL` was 9 ms over a date that had just been set.
Two simple scripts did not repeat it. The figure 51 pointed at `clockSlack`, which is 50.

**Cause.** A node without a time takes the low bound of its peers' answers, which trails by their delay. Its own wall clock then says where in the round trip the time lies.
That correction was capped at `clockSlack`. So after a round trip of over 50 ms, a node with a right wall clock kept a time that trailed.
It then measured the cell's wall clocks against that time, found all of them ahead, and took the difference for a *lead*. A date that was stored under one lead came back under another.
Nodes that joined later copied the trailing time exactly, so a smaller error could outlast the slow start. That would explain the 9 ms, which was not reproduced by itself.

The simulation could not see it. Its wall clocks are up to 100 ms off, so its checks allow that much.

**Wrong guesses,** each ruled out by reading.

| Guess | Why not |
|---|---|
| A step's clock reading is older than the requests that it serves | The loop reads the clock after it has taken its mail |
| A thread is descheduled between its readings of the monotonic and the wall clock | The window is some tens of nanoseconds, and gives an error in the other direction |
| Steering walks the time away | It moves only towards a span that holds the truth |

**Options.**

| Option | Result |
|---|---|
| A larger `clockSlack` | Moves the failure to a slower start |
| Stay unsure until an answer is prompt | Writes would wait for as long as the hosts are busy |
| Change the lead only if each peer's wall clock also differs from that peer's own time | Hides the error in the date, and leaves the time trailing, so lifetimes still end early. A founding in which all trail defeats it |
| Carry each clock's uncertainty in its readings | Exact, but a new field and a second bound in every rule, which [running time](../running-time.md) had removed |
| **Let the wall clock place the time anywhere within the round trip** | Chosen. It is what the guarantees already said: nodes agree as closely as their wall clocks, or else within a round trip |

The cap stays where a node's own count of a gap was borne out. No round trip blurs that count, and a wrong wall clock should not replace it.

**What it leaves.** A node whose wall clock is wrong still takes a time that is off by up to a round trip, in either direction now, until its next census.

**Tests.** `TestLateFramesMoveNoDateWhileClocksAreRight` gives the simulation exact clocks and frames that are up to 400 ms late, through a founding, joins, power losses and pauses.
Before the fix, all 8 of its runs with delays over 50 ms failed, with leads of 51 to 147 ms. After it, 120 seeds passed.
`test/faults/clocks/dates_move_on_busy_processors.py` stalls real nodes while they start. Release 0.9 moved a date by 52 to 59 ms in three runs of three, and the fix held in three of three, of five clusters each.
