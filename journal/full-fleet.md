# The full fleet at its full rate

## The question

Do 2,060 nodes and 200,000 shards serve 600,000 checked operations a second, while the pool of 500 goes with 30 s of notice? The last try, at `19472a2`, collapsed at that rate.
One cell cannot say: among 256 boxes some are far slower, and each gateway has sixteen cells and 2,060 connections.
