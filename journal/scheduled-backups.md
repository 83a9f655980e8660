# Scheduled backups, and alerts for what has vanished

## The problem

Neither the module nor the chart took backups, and nothing told of their age. With every gateway dead, no alert was even pending after 45 s: each rule about clients used the gateways' own metrics. With four of five seeds dead, `PoolShort` was pending for ten minutes and then cleared, since the cluster forgets a dead machine.

## Where the age of a backup comes from

| Option | Why not, or why |
|---|---|
| A CronJob or a timer, with kube-state-metrics or a text file for node_exporter | Two mechanisms, each with an exporter that the user may lack. They tell when a job ended, and not which writes it holds |
| The command tells the cluster, and the atlas keeps the time | It would cover backups that are run by hand. But it needs a change of format in the core, and the cluster would go on believing in a bucket that was emptied |
| **One process, `backup --every`, that reads the time from the series** | Chosen. The unit and the pod are the same command. A restart loses nothing, and a later mode that follows changes can move the same metric on |

The metric is the manifest's start, since only writes before it are sure to be in the backup. A backup that is run by cron shows in no metric, so such a user must silence `BackupsNotRunning`.

In the module the process has a machine of its own. Seeds never get a changed boot script, so an existing cluster could not have turned backups on there, and their role is every spot machine's too.

## Alerts

A cluster may rightly have no gateway, or no on-demand machine, so those rules compare with the last day. After a day of trouble they clear, as after a removal on purpose. One on-demand machine, and missing anchors, go on alerting.
Making the cluster remember how many on-demand machines it wants was left to an autoscaler, which is told that number.

`test/deploy/deaths_raise_alerts.py` kills each kind of process under a real Prometheus, with the waits cut to 2 s. `deploy/alerts_test.yml` tests the real waits.
