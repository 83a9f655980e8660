# A killed client's writes applied after `CLIENT KILL` had replied

**Found by** a model tester, on real processes.

**How it showed.** A client that streamed `INCR`s was killed through another gateway. Its counter rose by up to 256 after the reply, in 24 of 40 rounds.

**Cause.** A gateway posted the close to the connection, and replied at once.

**Fix.** It replies when the connection has no write under way, and fails if that takes longer than a hold. From then on the connection is in no `CLIENT LIST` either.
It does not wait for the connection's end, since two gateways that kill each other's askers would then wait for each other.

**What is left.** A write that ends as unknown in a stall can still show later, as after any lost connection.

**Cost.** A kill can take 2.5 s in a stall, and its gateway answers no other gateway's question meanwhile.

**Test.** `TestAKillIsAnsweredOnlyOnceItsVictimsWritesHaveEnded` and `killed_client_goes_on`.
