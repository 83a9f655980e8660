// Package ingest brings keys into a cluster from outside: by a restore, an import, or following another server.
// It has both ends of the hidden commands that those use. The tools in ops build requests with its functions,
// and a node answers them once it has imported this package. It does no I/O and reads no clock.
//
// What users' own commands must heed stays in package command: the door of a shut shard, and the leases that put tokens in doubt.
package ingest

import "github.com/spotkv/spotkv/internal/redis/command"

func init() {
	const reads command.Flags = 0
	command.RegisterHidden("_restore", -3, command.Write, restoreStep)
	command.RegisterHidden("_runner", 2, reads, swapRunner)
	command.RegisterHidden("_refilled", 2, command.Write|command.PassesDoor, noteRefilled)
	command.RegisterHidden("_recovery", 1, reads, tellRecovery)
	command.RegisterHidden("_stamps", -2, reads, tellStamps)
	command.RegisterHidden("_foreign", 3, reads, foreignStamps)
	command.RegisterHidden("_restored", -2, reads, restored)
	command.RegisterHidden("_note", -1, reads, restoreNote)
	command.RegisterHidden("_noted", 2, reads, jobNote)
	command.RegisterHidden("_seal", 1, command.Write, seal)
	command.RegisterHidden("_claim", -2, command.Write, claimCluster)

	command.RegisterHidden("_pact", 2, command.Write|command.PassesDoor, command.Removal(command.Outwaiting(enterPact)))
	command.RegisterHidden("_cutover", -3, command.Write|command.PassesDoor, command.Removal(command.Outwaiting(swapCutOver)))
	command.RegisterHidden("_planned", 1, reads, tellPlan)
	command.RegisterHidden("_plan", 3, command.Write|command.PassesDoor, authored(savePlan))
	command.RegisterHidden("_follow", 3, command.Write|command.PassesDoor, authored(followChanges))
	command.RegisterHidden("_stamp", 2, command.Write|command.PassesDoor, authored(tellStamp))
	command.RegisterHidden("_wipe", -5, command.Write|command.PassesDoor, command.Removal(command.Outwaiting(authored(wipeStep))))
	command.RegisterHidden("_timeless", -2, reads, timeless)
}
