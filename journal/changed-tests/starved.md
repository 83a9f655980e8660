# Starved machines

| Old | New | Why it is as strict |
|---|---|---|
| `TestNothingMovesWhenManyAreSlow` required that a whole zone on 5% of a processor keeps its leaders | `TestLeadersLeaveStarvedMachinesHoweverMany` requires that it loses them in 2 s, that no other machine says it is slow, and that no call then waits 30 ms | The behaviour is reversed on purpose. The other nine troubles are unchanged, and `TestNothingMovesWhenAllStallAlike` is added |
| `TestAMachineThatAHotKeyOverloadsIsNotSlow` stood in for the overload by stopping the machine | It stops it in the same way, and charges that time to the process | A node now reads its processor time, which the simulation lacked. Load, seed and assertion are the same |
| `TestFalseAlarmsOfOnePartDoNotDelayTheVerdictOnAnother` took the processor for the second part | It takes the network | Nobody is asked about the processor any more. The rule and the assertion are the same |
