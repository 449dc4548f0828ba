# One stale metadata response ended the Kafka sink

**Found by** an independent test of the sinks against Kafka's documented errors, on `kfake`.

**Symptom.** After one `UNKNOWN_TOPIC_OR_PARTITION` for an intact topic, the sink exited with the advice to delete its checkpoint. Whoever follows that loses the position.

**Cause.** `describeTopic` turns that error into 0 partitions, and fewer partitions than the checkpoint's were a permanent error. But any broker answers from its own cache, and Kafka calls the error retriable.

**Fix.** The sink asks the controller, with a dry run of the topic's creation. Only if that succeeds is the topic missing. Any other answer is a temporary error, as are too few partitions under the stored topic ID.
A waiting period was rejected: a broker can be stale for longer than any period, and a real deletion would be reported late.

**Cost.** A sink that may not create topics cannot get the confirmation. After a real deletion it logs the missing partitions on each retry, and exits only at the timeout of its next start.

**Tests.** `TestStaleMetadataIsATemporaryError`, and `TestOpenRefusesTopicsThatWouldLoseOrRepeatEvents` for a real deletion. Neither uses a real broker.
