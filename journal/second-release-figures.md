# The second release's measurements

These are of `16adb7a`, which had no standbys, on the [fleet of separate machines](release-0.7/benchmarks.md#on-separate-machines). They are kept to compare with.

The nodes had virtual machines of two cores and 2.5 GB of data each, and the load was 7,200 operations a second. These machines tunnel their network on
their own cores, and **their hosts were busy with other tenants:** on quieter ones, calm p99 was about 7 ms for reads and 10 for writes. Each p99 is that of the worst
ten seconds, in ms. Calm is the 12 s before the notice, and the wave the 20 s after it. No request failed in those spans.

| A quarter of the spot nodes get 30 s of notice | Reads, calm | In the wave | Writes, calm | In the wave | Longest stall, ms | Five copies after, s |
|---|--:|--:|--:|--:|--:|--:|
| First run | 14 | 32 | 22 | 63 | 267 | 19 |
| Second | 14 | 38 | 25 | 60 | 232 | 20 |
| Third, on a slower disk | 15 | 40 | 30 | 76 | 203 | 21 |

So on such machines writes exceed the promised 50 ms. The rest are single runs:

| Event | Reads' p99 | Writes' p99 | Longest stall, ms |
|---|--:|--:|--:|
| One node's packets are 40 ms late | 20 | 28 | 130 |
| It loses 5% of them | 16 | 22 | 47 |
| It gets 5% of a processor | 12 | 20 | 560 |
| Its disk does 100 operations a second | 10 | 19 | 166 |
| The calm spells around those four | 13 to 29 | 20 to 33 | 59 to 118 |
| Calm at 14,400 a second | 22 | 37 | 210 |
| Calm at 21,600 a second | 38 | 51 | 122 |

When all 23 remaining nodes lost power under load and were started again at once, service was back in 7 s with every acknowledged write.
