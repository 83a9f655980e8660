# A starved leader of a hot shard called itself slow in a dip of its traffic (open)

**Found by** `TestAMachineThatAHotKeyOverloadsIsNotSlow`, after [another fix](overtaken-while-waiting.md) had changed the course of its one seed.

**How it showed.** In simulation, a machine that a hot key overloaded passed its shard on. With other seeds it did so in 3 of 16 before that fix, and 6 of 16 after.

**Cause.** A machine is excused as busy at three times its neighbours' traffic, and a leader has little more than that beside its followers. It went by its rate at the moment, which dips while it is starved, but by its waits of the last second.
The six verdicts came at 2.6 to 3.0 times.

**Fix.** A verdict goes by the fourth highest rate of the last ten intervals, if that is more than the present one. That leaves 2 of 16 seeds, in which the verdict comes within half a second of the starving.

**What else was tried.** The highest of 15 to 30 s left 0 of 24. It was not kept, since a machine that had taken in a snapshot could not be found slow for that long.
The highest of the ten left 0 of 16, but one burst then kept a slow machine's leaders on it for over 2 s, in seed 3771230031.

**Cost.** A machine that turns slow just after lasting heavy traffic is found up to seven intervals later. A wrong verdict costs a change of leader.

**Since then** a machine tells work from starving by its [processor time](../starved-machines.md#the-signal). Traffic still excuses a slow network or disk.

**Test.** `TestAMachineThatAHotKeyOverloadsIsNotSlow`. What is left showed in 1 of 24 seeds at `39acb6bc`, and has no expected failure.
