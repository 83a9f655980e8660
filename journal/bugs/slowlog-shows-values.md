# `SLOWLOG` showed other clients' values

**Found by** a model-made reading of the project's records.

**How it showed.** Any client, and so any monitoring agent that collects the log, got the first 128 bytes of each argument of a slow command, also after its key was deleted.

**Cause.** The log copied Redis's.

**Fix.** It keeps a command's name and keys, and only the lengths of its other words (`conn/slowlog.go`). Keys stay, since the log is of little use without them and every client can list them with `SCAN`.

**What else was tried.** Nothing. Keeping clients from each other's keys would take user accounts, and encrypting disks or backups is a feature too.

**Cost.** The log no longer shows options, ranges or which script ran.

**Test.** `TestSlowlog`.
