# Removing a large range

## The problem

[Bounding one large command](large-commands.md) limited a request to 150,000 changed rows. Each member of a sorted set has a row with its score, so a job that removes old members
by `ZREMRANGEBYSCORE` was refused once 160,000 of 400,000 were due, and its backlog could only grow. The second release had accepted that command.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Raise the limit | Brings back the entries that held up every replica's event loop |
| The gateway removes the range in pieces | Not atomic, and no help in a script or transaction |
| Keep the removed range of scores in the key's row | Later members may fall into that range, and lists and ranges by rank have no scores to name |
| Cut the order at once, and leave only the scores to the sweep | A list at its limit still has up to a quarter of a million leaves, and the sweep would have to check every score |
| **Detach the nodes within the range, and let the sweep walk them** | The command reads only the two edges of the range. The detached leaves name exactly the scores to delete |

The counts in the tree make this possible: a child that lies wholly within the range is moved without being read. Removing 160,000 to 380,000 members of 400,000
touches under 200 rows (`TestARangeOfAnySizeIsRemovedAtASmallCost`).

## What it costs

- Until the sweep is done, a score's row proves nothing, so each lookup also reads a leaf. Ranges of up to 4,000 members are therefore still removed at once, and up to 4,000 that stay are still written anew.
- An older release would take those rows for members, so it needs cluster format 3.
- The bytes of unread nodes are unknown. The limit of 128 MiB takes them to be their share by count, or a full list would refuse pushes after a trim.
- `COPY` builds such a key from its order, and an export holds it whole, as it does a list.

## Expired fields

A hash's expired fields are the same kind of row: stored, and no member. A page of `HSCAN` went on until it had found live ones, and could meet the limit on work first. It now ends after
1,000 of them. Where every field expires, the order by expiry leads straight to the live ones, and whole reads and random picks go that way.

Fields that never expire are in no order. So `HGETALL` of a hash that has some still passes the expired ones until the sweep has removed them. An index of those fields would cost every such hash a second row for each.
