# A shard came to depend on a machine that had just died

**Found by** a model-made reading of the project's own records. The simulation counted such seeds as "slipped past the promise", and failed none.

**How it showed.** In 11 of 100,000 seeds, before tie-breakers and standbys, a shard needed `recover` though its faults were within the promise.
In a directed story two voters and the standby die, and a third voter's last call comes before they are silent. The standby is promoted, and the shard stays joint and without a leader.

**Cause.** The old voters alone commit a joint configuration, and the leader chose the new ones by answers that could be seconds old. Only parking asked for fresh ones, and could then wait half a second before it proposed.

**Fix.** A joint configuration that could commit without its new voters waits until a majority of them has confirmed a round of ReadIndex, begun after it was chosen (`replica/muster.go`). If they cannot, the step is chosen afresh.
The simulation judges its faults against that chosen step too, and now fails any seed that needs a recovery, but in the profile that is meant to.

**What else was tried.** Keeping the outgoing voters in charge until the new ones have acknowledged the joint configuration was worked through, and not built. It changes the quorum rules, and buys the same one round trip:
the entry that ends the joint state is then the one after which the new voters are needed. Some entry always is, so a machine that dies after its last answer is [a parked shard's further fault](parked-then-one-fault.md).

The first version asked all new voters before every step. The storm `loss` then ended at 1.30 times the calm's frames and not 1.20, and failed. Asking a bare majority gave 1.24 to 1.27.
So a step that only replaces silent voters asks nobody. That can still go wrong if the standby and two more voters die at that moment, and the silent one returns. A seed that does so would fail.

**Cost.** One round trip, and usually four small messages, to replace a live voter or to park.

**Test.** The story `promotion_of_a_machine_that_has_just_died`, and every mixed seed.
