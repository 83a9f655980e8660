# TIME rises with each script

A widely copied rate limiter adds a member named after `TIME` to a sorted set, and counts the members. Valkey never runs two scripts in one microsecond.
A shard's time has only milliseconds, so requests shared a name: a limit of 100 let 471 of 2,000 through from 50 connections, and all 2,000 in a pipeline.

| Option | Verdict |
|---|---|
| The wall clock's microseconds | The shard's time stands still while the log is ahead of the leader's clock, and the simulation's clock stands still during a step |
| A number that the leader gives each request | A request may hold a pipeline of hundreds of scripts |
| A row for the last time | Exact, but every script that asks would conflict with every other, and write one more row |
| **A counter on the replica, which workers share** | One atomic number, and nothing new in the log |

Only the last was built, and with it exactly 100 get through. A script that runs again after a conflict reads the counter again, so scripts on one row see it rise in the log's order.
Scripts that share no row get different times, but may enter the log in either order.

A new leader starts at the millisecond after the log's time. Without that, one whose clock is behind gives the old leader's last time again; the story `time_rises_across_leaders` shows it.
That alone let a time repeat if the old leader's counter had run past its last millisecond. Such a counter is [now logged](bugs/script-time-repeats.md).
