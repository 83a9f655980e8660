# A patch from behind the stored rows

Random seeds caught this planted bug only by chance, and 1,000 of them no longer did. `TestMendMutants` now gives it to `TestAMendWaitsForASourceThatIsBehind`, in which four replicas lose the same rows and the fifth has not applied the writes to them.

The plant is the same, and so is the check that must fail: "a mend changed a replica's rows".
