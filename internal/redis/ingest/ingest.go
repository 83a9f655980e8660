// Package ingest brings keys into a cluster from outside: by a restore, an import, or following another server.
// It has both ends of the hidden commands that those use. The tools in ops build requests with its functions,
// and a node answers them once it has imported this package. It does no I/O and reads no clock.
//
// What users' own commands must heed stays in package command: the door of a shut shard, and the leases that put tokens in doubt.
package ingest

import "github.com/spotkv/spotkv/internal/redis/command"

func init() {
	const reads command.Flags = 0
	var none command.KeyRange
	command.RegisterHidden("_restore", -3, command.Write, none, restoreStep)
	command.RegisterHidden("_runner", 2, reads, none, swapRunner)
	command.RegisterHidden("_refilled", 2, command.Write|command.PassesDoor, none, noteRefilled)
	command.RegisterHidden("_regained", 2, command.Write|command.PassesDoor, none, noteRegained)
	command.RegisterHidden("_recovery", 1, reads, none, tellRecovery)
	command.RegisterHidden("_revival", 1, reads, none, tellRevival)
	command.RegisterHidden("_stamps", -2, reads, none, tellStamps)
	command.RegisterHidden("_foreign", 3, reads, none, foreignStamps)
	command.RegisterHidden("_restored", -2, reads, none, restored)
	command.RegisterHidden("_note", -1, reads, none, restoreNote)
	command.RegisterHidden("_noted", 2, reads, none, jobNote)
	command.RegisterHidden("_seal", 1, command.Write, none, seal)
	command.RegisterHidden("_claim", -2, command.Write, none, claimCluster)

	command.RegisterHidden("_pact", 2, command.Write|command.PassesDoor, none, command.Removal(command.Outwaiting(enterPact)))
	command.RegisterHidden("_cutover", -3, command.Write|command.PassesDoor, none, command.Removal(command.Outwaiting(swapCutOver)))
	command.RegisterHidden("_planned", 1, reads, none, tellPlan)
	command.RegisterHidden("_plan", 3, command.Write|command.PassesDoor, none, authored(savePlan))
	command.RegisterHidden("_follow", 3, command.Write|command.PassesDoor, none, authored(followChanges))
	command.RegisterHidden("_stamp", 2, command.Write|command.PassesDoor, none, authored(tellStamp))
	command.RegisterHidden("_wipe", -5, command.Write|command.PassesDoor, none, command.Removal(command.Outwaiting(authored(wipeStep))))
	command.RegisterHidden("_timeless", -2, reads, none, timeless)
}
