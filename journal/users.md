# Users, and rights that hold inside scripts

**Problem.** In a model-made trial by three teams, one team's password deleted another's order. Every password could do everything.

## Where rights are checked

A gateway checks a command once, before it is routed, queued or made to wait. That covers both ports, transactions and blocking commands.
Scripts are the hard part. They may use undeclared keys, and run at a leader, at a voter, beside their data or at the gateway, by several kinds of request.

| Option | Outcome |
|---|---|
| Keep users in the cluster, and send a name | Not built. Nodes would need a replicated table and its versions, and a script would wait for it |
| A field of the request, or a command that wraps the script | Not built. Every way that splits or repeats a request must pass it on, and one that forgets grants everything. An old node would skip the field |
| Check the keys that a script touched, afterwards | Not built. A script on one shard has committed by then |
| **A first line in the script's source** | Chosen. No path can lose it, and no code of transactions changed. ce999f9 refuses to compile it |

The line has the rules as they were written. Numbers of commands differ between builds, and a list of denied names would allow a command that a later release adds. An evaluator keeps them parsed.
A client that writes such a line itself gets a second one, which does not compile.

On real processes, 30 such scripts were sent to a fleet of ce999f9, to one half upgraded, and to a new one. Each was refused or denied. A gateway does not rely on that, and sends none before format 6.

Rights live in `command`, since evaluators need them. Users, logins, the log and load are in `acl`.

## Smaller choices

- **A token is hashed with its user's name.** Putting the name in the request's digest would hide the reply too, but one user could use up another's tokens. The digest leaves out a script's line of rights, so a repeat after a reload still matches.
- **A reload checks an open transaction again,** and replaces its scripts' lines. Aborting every open one is simpler, but a renewed certificate would fail applications.
- **Lists of keys and events are filtered.** Valkey shows every name to whoever may scan, and lets `~a* +@all` flush everything. That is the very complaint, so spotkv differs.
- **Files are watched by their content,** and a change counts once two looks agree. Notifications from the kernel need code for each system, and miss a swapped link above the file. A writer that stalls for seconds in the middle of a file can still be read half way.
- **Password files keep their two open bugs.** They are the file's form, which must go on working. A users file has neither.

## Against Valkey 9.1

Random rules and commands were judged here and by `ACL DRYRUN`: 391,192 verdicts on 3,000 users agreed, as did each user's `ACL LIST` and every command's categories.
Left out are the commands that the manual lists as stricter, malformed commands whose keys cannot be found, and empty arguments: Valkey's `%R~*` does not fit the empty key.

## Cost

Six nodes, the gateways and the load shared eight cores, while the machine's other cores were busy. Gateways took turns, five times each, on Zipf keys with answers checked. The limited user's keys fit its third pattern.
The figures are microseconds of a gateway's CPU for a command: the median, and the range.

| Load | Before | Password | Limited user | Rights and counts in its profile |
|---|--:|--:|--:|--:|
| 70% reads, no pipeline | 80.1 (73.2–85.5) | 79.9 (75.9–81.4) | 79.5 (72.6–82.9) | 0.9% |
| Reads, 64 deep | 7.83 (7.21–8.08) | 7.66 (7.35–7.89) | 7.72 (7.21–7.92) | 1.6% |

Comparing a pattern's plain start as bytes took one check from 119 ns to 37 ns, in single runs on busy cores.

For `EVALSHA` of a 16 KB script, joining the line to the source at each call was 5.4% of the profile. With a cache of joined sources it is 0.5%, and 1.2% with checks and counts. These runs did not check answers.

**A wrong guess.** The limited gateway still used a tenth more in all, which looked like a hidden cost. With two gateways of each kind in random order, the medians of seven were 147 and 130 limited, and 132 and 132 with a password.
In every run the dear one was the gateway that had taken the `SCRIPT LOAD`, and had one more idle connection. Why that costs was not found.
