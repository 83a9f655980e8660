# Tests of the recall, and of the order of messages

| Test | Why it was outdated | What stands in its place |
|---|---|---|
| `TestCeleryGetsNoResultOfAnEarlierRun`, `TestOpenBugCeleryGetsARecentResultOfAnEarlierRun` | The first required a stored result as a message in two cases, which was [the bug](../bugs/celery-gets-an-earlier-result.md) | `TestNoSlowCallGivesASubscriberAMessageFromBeforeItsSubscribe` allows none |
| `TestCeleryGetsAResultOnceThatComesAsItsKeyIsRead` | No key is read | `TestAMessageThatFollowsItsKeyComesOnce` |
| `TestCeleryFindsAResultInItsKeyOrOnItsChannel` | Its `SUBSCRIBE` and `PUBLISH` were at one instant of a fake clock, where nothing tells which came first | **Looser**: the result comes 10 ms later |
| `TestOpenBugAMessageOvertakesASubscribeThroughAnotherGateway` | It asked for `PUBLISH`'s count, which no exchange can know | `TestASubscriberGetsWhatIsPublishedOnceItsGatewayHasItsSubscribe` asks for the message |
| `TestOpenBugATagsPlainAndShardChannelSwapMessagesOfTwoConnections`, and that case of `one_tag_swaps_between_publishers.py` | It is now a stated difference | `TestTermATagsPlainAndShardChannelMaySwapMessagesOfTwoConnections`. The script gained scripts and a mix |
| `TestOnlyAListenerThatAsksGetsAMessagesTurn`, `TestABellThatAnOldGatewayStagesKeepsItsSerial` | They were of gateways of 0.8, which are refused | Nothing |
| `unconfirmed_subscribe_as_on_valkey.py` | It took `PUBLISH`'s count for the messages that came, which can now be more | It counts those that come, with the same limit |

**Second reading, by a model that did not write them.** The removed tests pinned the recall, or gateways of 0.8. What stands in their place forbids any message from before a `SUBSCRIBE`, which is stricter.
The 10 ms are fair: at one instant of a fake clock the two commands have no order. Two connections' messages are one of the differences that may stay.

**Second reading,** by a model that had not written this. The looser test is sound: at one instant nothing says which came first. Counting the messages that come is what that check always meant.
On real processes, 35,360 subscriptions under pauses, crashes and steps of clocks got no message that was answered before them, and no gap, repeat or swap. Half of those had transactions across tags as publishers, some through a gateway of 0.9.
