# Pipelines of under 16 that mostly read

It is model-made. [Such pipelines](../the-dip.md) now go in rounds.

`TestCrowdedPipelinesGoTogetherInOrderAndFailAlone` is a test of trains, and demands that some ran. Its pipeline counted in six keys and read them, which is now short. It has eight keys, and so 16 requests. Its checks are the same.

**Checked** by a model that did not write the change. It is as strict: the same checks hold on a longer pipeline, and it still demands trains.
