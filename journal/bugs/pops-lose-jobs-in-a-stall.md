# A stall lost the jobs of plain workers, and of Sidekiq and Celery

**Found by** model testers, on real processes.

**How it showed.** Workers in `BRPOP emails 0` lost 2 to 8 confirmed jobs in three stalls of 4 s. Sidekiq at its defaults lost up to 3 of 3,000 scheduled jobs. Celery's workers exited if their queue was not named `celery`, or if the stall met a control reply.
A socket.io server exited as it saved a session.

**Cause.** A command was patient only by its key or its connection's name, and the default patterns lacked these keys. So a pop got `UNKNOWN` after 2.5 s and then applied, or a library got an error that it does not survive.

**Fix.** Every blocking command and every pop is patient, and the default patterns have all the keys that the libraries were recorded to use. [The decision](../a-stall-costs-no-job.md) has the options.

**What is left.** No pattern can know the name of a Celery queue. Sending a task to such a queue is an ordinary write, which Celery tries four times.

**Cost.** A token for each pop.

**Test.** `TestNoCommandTakesAJobBehindAnError`, `TestOnlyItsKindOrASettingMakesAWriteWait` and `TestDefaultPatternsCoverTheLibrariesKeys`. The scripts are `blocking_pop_loses_jobs_in_a_stall`, `sidekiq_defaults_drop_scheduled_jobs`, `celery_on_a_named_queue_quits`, `celery_control_meets_a_stall` and `socket_io_exits_on_saving_a_session`.
`sidekiq_drops_scheduled_jobs` and `workers_go_on` are back on default settings.
