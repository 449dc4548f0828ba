// Package kafka is the sink.Destination of a Kafka topic. It writes the records and the checkpoint in one Kafka transaction.
package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/pollard-pay/pollard/internal/tools/sink"
)

const (
	// CheckpointSuffix makes the name of the checkpoint's topic from that of the events.
	CheckpointSuffix = "-checkpoint"

	checkpointKey = "checkpoint"
	// sessionKey marks the end of the checkpoints that Open must read.
	sessionKey = "session"
	// brokerDefault is the partition count or replication factor of a new topic.
	brokerDefault = -1
	// encodingEventCount is the number of events that one goroutine encodes.
	encodingEventCount = 2048
	maxBufferedRecords = 1 << 17
	// retryTimeout is the default of kgo.
	retryTimeout = 30 * time.Second
)

// checkpointTopicConfig keeps the last checkpoint for ever. Small segments bound what Open reads, since the active one is never compacted.
var checkpointTopicConfig = map[string]*string{"cleanup.policy": new("compact"), "segment.bytes": new("16777216")}

var permanentErrors = []error{
	kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.IllegalSaslState, kerr.TopicAuthorizationFailed, kerr.ClusterAuthorizationFailed,
	kerr.TransactionalIDAuthorizationFailed, kerr.InvalidTopicException, kerr.InvalidReplicationFactor, kerr.InvalidTransactionTimeout,
	kerr.PolicyViolation, kerr.MessageTooLarge, kerr.InvalidRecord, kerr.UnsupportedVersion,
}

// storedCheckpoint is the value of a record with checkpointKey.
type storedCheckpoint struct {
	sink.Checkpoint
	// PartitionCount stays as it was at the start, since another one would move accounts between partitions.
	PartitionCount int `json:"partition_count"`
	// TopicID tells the events' topic from a later one with its name. It is zero before Kafka 2.8.
	TopicID uuid.UUID `json:"topic_id"`
}

// Destination is a topic.
type Destination struct {
	topic             string
	connectionOptions []kgo.Opt
}

// New checks config, and does not connect.
func New(config Config) (*Destination, error) {
	options, err := config.buildConnectionOptions()
	return &Destination{topic: config.Topic, connectionOptions: options}, err
}

type session struct {
	*Destination
	producer        *kgo.Client
	checkpointTopic string
	partitionCount  int
	topicID         uuid.UUID
	// buffers has one element for each chunk of a transaction. The producer has released their records once a commit succeeds.
	buffers []*recordBuffer
}

// getRetryTimeout forbids the resend of a commit. Before Kafka 4, the first request could arrive after the second, and commit a
// part of the session's next transaction. A failed commit leads to Open instead, whose new producer epoch fences that request.
func getRetryTimeout(requestKey int16) time.Duration {
	if requestKey == kmsg.EndTxn.Int16() {
		return time.Nanosecond // 0 means no limit.
	}
	return retryTimeout
}

// Open implements sink.Destination. It creates the topics if they are missing.
func (d *Destination) Open(ctx context.Context) (sink.Session, sink.Checkpoint, error) {
	// The first use of the transactional ID aborts the open transaction of its previous producer, and fences that one.
	producer, err := kgo.NewClient(slices.Concat(d.connectionOptions, []kgo.Opt{
		kgo.TransactionalID("pollard-sink-" + d.topic), kgo.TransactionTimeout(sink.TransactionTimeout),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.MaxBufferedRecords(maxBufferedRecords), kgo.RetryTimeoutFn(getRetryTimeout),
	})...)
	if err != nil {
		return nil, sink.Checkpoint{}, sink.PermanentError{Cause: err}
	}
	s := &session{Destination: d, producer: producer, checkpointTopic: d.topic + CheckpointSuffix}
	var stored storedCheckpoint
	err = s.runOrClose(ctx, func() (err error) {
		if err := s.prepareCheckpointTopic(ctx); err != nil {
			return fmt.Errorf("topic %s: %w", s.checkpointTopic, err)
		}
		stored, err = s.readCheckpoint(ctx)
		if err != nil {
			return fmt.Errorf("read topic %s: %w", s.checkpointTopic, err)
		}
		if err := s.prepareEventTopic(ctx, stored); err != nil {
			return fmt.Errorf("topic %s: %w", s.topic, err)
		}
		return nil
	})
	if err != nil {
		s.Close()
		return nil, sink.Checkpoint{}, err
	}
	return s, stored.Checkpoint, nil
}

// runOrClose closes the producer if ctx ends first: it would otherwise wait without limit for the outcome of a sent record.
func (s *session) runOrClose(ctx context.Context, run func() error) error {
	defer context.AfterFunc(ctx, s.Close)()
	err := run()
	if slices.ContainsFunc(permanentErrors, func(permanent error) bool { return errors.Is(err, permanent) }) {
		return sink.PermanentError{Cause: err}
	}
	return err
}

// describeTopic returns no partitions for a missing topic.
func (s *session) describeTopic(ctx context.Context, topic string) (partitionCount int, _ uuid.UUID, _ error) {
	topics, err := kadm.NewClient(s.producer).ListTopics(ctx, topic)
	if err != nil || errors.Is(topics[topic].Err, kerr.UnknownTopicOrPartition) {
		return 0, uuid.Nil, err
	}
	return len(topics[topic].Partitions), uuid.UUID(topics[topic].ID), topics[topic].Err
}

func (s *session) prepareCheckpointTopic(ctx context.Context) error {
	admin := kadm.NewClient(s.producer)
	partitionCount, _, err := s.describeTopic(ctx, s.checkpointTopic)
	if err != nil {
		return err
	}
	if partitionCount == 0 {
		_, err := admin.CreateTopic(ctx, 1, brokerDefault, checkpointTopicConfig, s.checkpointTopic)
		return err
	}
	return s.checkCleanupPolicy(ctx, s.checkpointTopic, "compact")
}

// checkCleanupPolicy refuses a policy under which Kafka would delete the checkpoint, or all but the last event of an account.
func (s *session) checkCleanupPolicy(ctx context.Context, topic, expected string) error {
	configs, err := kadm.NewClient(s.producer).DescribeTopicConfigs(ctx, topic)
	if err != nil {
		return err
	}
	_, err = configs.On(topic, func(resource *kadm.ResourceConfig) error {
		for _, config := range resource.Configs {
			if policy := strings.TrimSpace(config.MaybeValue()); config.Key == "cleanup.policy" && policy != expected {
				return sink.PermanentError{Cause: fmt.Errorf("cleanup.policy is %q, expected %q", policy, expected)}
			}
		}
		return resource.Err
	})
	return err
}

// readCheckpoint commits a record of its own, and reads up to it. A consumer gets that only after every earlier transaction is decided.
func (s *session) readCheckpoint(ctx context.Context) (stored storedCheckpoint, _ error) {
	marker := &kgo.Record{Topic: s.checkpointTopic, Key: []byte(sessionKey), Value: []byte("{}")}
	if err := s.runTransaction(ctx, func() error { return s.producer.ProduceSync(ctx, marker).FirstErr() }); err != nil {
		return stored, err
	}
	consumer, err := kgo.NewClient(slices.Concat(s.connectionOptions, []kgo.Opt{
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{s.checkpointTopic: {0: kgo.NewOffset().AtStart()}}),
	})...)
	if err != nil {
		return stored, err
	}
	defer consumer.Close()
	value := []byte("{}")
	for {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return stored, err
		}
		for record := range fetches.RecordsAll() {
			if record.Offset >= marker.Offset {
				if err := json.Unmarshal(value, &stored); err != nil {
					return stored, sink.PermanentError{Cause: err}
				}
				return stored, nil
			}
			if string(record.Key) == checkpointKey {
				value = record.Value
			}
		}
	}
}

// prepareEventTopic sets partitionCount and topicID. The first checkpoint is committed before any event, so a topic without one must be empty.
func (s *session) prepareEventTopic(ctx context.Context, stored storedCheckpoint) error {
	admin := kadm.NewClient(s.producer)
	partitionCount, topicID, err := s.describeTopic(ctx, s.topic)
	switch {
	case err != nil:
		return err
	case partitionCount < stored.PartitionCount:
		return s.explainMissingPartitions(ctx, partitionCount, topicID, stored)
	case stored.TopicID != uuid.Nil && topicID != stored.TopicID:
		return sink.PermanentError{Cause: fmt.Errorf("it was deleted and created again, so it lacks the delivered events: delete %s too", s.checkpointTopic)}
	case partitionCount == 0:
		created, err := admin.CreateTopic(ctx, brokerDefault, brokerDefault, map[string]*string{"cleanup.policy": new("delete")}, s.topic)
		s.partitionCount, s.topicID = int(created.NumPartitions), uuid.UUID(created.ID)
		if err == nil && s.partitionCount <= 0 {
			return errors.New("the broker has created it without reporting its partitions")
		}
		return err
	case stored.PartitionCount > 0:
		partitionCount = stored.PartitionCount
	default:
		if err := s.checkTopicIsEmpty(ctx); err != nil {
			return err
		}
	}
	s.partitionCount, s.topicID = partitionCount, topicID
	return s.checkCleanupPolicy(ctx, s.topic, "delete")
}

// explainMissingPartitions returns a permanent error only if the topic was deleted. One broker's metadata may be stale, so
// the controller must confirm a missing topic, by accepting a dry run of its creation.
func (s *session) explainMissingPartitions(ctx context.Context, partitionCount int, topicID uuid.UUID, stored storedCheckpoint) error {
	problem := fmt.Sprintf("it has %d partitions, expected %d", partitionCount, stored.PartitionCount)
	if partitionCount == 0 {
		responses, err := kadm.NewClient(s.producer).ValidateCreateTopics(ctx, brokerDefault, brokerDefault, nil, s.topic)
		if err := errors.Join(err, responses.Error()); err != nil {
			// err is not wrapped: a missing permission to create topics must not end the sink.
			return fmt.Errorf("%s, but the controller does not confirm its deletion: %s", problem, err.Error())
		}
	} else if topicID != uuid.Nil && topicID == stored.TopicID {
		return fmt.Errorf("%s: the broker's metadata is stale", problem)
	}
	return sink.PermanentError{Cause: fmt.Errorf("%s: if it was deleted, delete %s too", problem, s.checkpointTopic)}
}

func (s *session) checkTopicIsEmpty(ctx context.Context) error {
	offsets, err := kadm.NewClient(s.producer).ListEndOffsets(ctx, s.topic)
	if err := errors.Join(err, offsets.Error()); err != nil {
		return err
	}
	for _, end := range offsets[s.topic] {
		if end.Offset > 0 {
			return sink.PermanentError{Cause: fmt.Errorf("it has records, but %s has no checkpoint: use a new topic", s.checkpointTopic)}
		}
	}
	return nil
}

func (s *session) Commit(ctx context.Context, transaction sink.Transaction) error {
	return s.runOrClose(ctx, func() error {
		return s.runTransaction(ctx, func() error { return s.produceRecords(ctx, transaction) })
	})
}

func (s *session) produceRecords(ctx context.Context, transaction sink.Transaction) error {
	firstError := kgo.AbortingFirstErrPromise(s.producer)
	produce := func(records []kgo.Record) {
		now := time.Now() // Produce would read the clock for each record.
		for index := range records {
			records[index].Timestamp = now
			s.producer.Produce(ctx, &records[index], firstError.Promise())
		}
	}
	if transaction.Loss != nil {
		records, err := buildLossRecords(transaction.Loss, s.topic, s.partitionCount)
		if err != nil {
			return err
		}
		produce(records)
	}
	var chunks []func() ([]kgo.Record, error)
	for events := range slices.Chunk(transaction.Events, encodingEventCount) {
		if len(chunks) == len(s.buffers) {
			s.buffers = append(s.buffers, new(recordBuffer))
		}
		buffer := s.buffers[len(chunks)]
		getRecords := sync.OnceValues(func() ([]kgo.Record, error) { return buffer.buildRecords(events, s.topic, s.partitionCount) })
		chunks = append(chunks, getRecords)
		go func() { _, _ = getRecords() }() // The next loop takes the results in order.
	}
	for _, getRecords := range chunks {
		records, err := getRecords()
		if err != nil {
			return err
		}
		produce(records)
	}
	value, err := json.Marshal(storedCheckpoint{transaction.Checkpoint, s.partitionCount, s.topicID})
	if err != nil {
		return err
	}
	produce([]kgo.Record{{Topic: s.checkpointTopic, Key: []byte(checkpointKey), Value: value}})
	if err := s.producer.Flush(ctx); err != nil {
		return err
	}
	return firstError.Err()
}

// runTransaction leaves a failed transaction open. The next Open aborts it, or else the broker does after its timeout.
func (s *session) runTransaction(ctx context.Context, produce func() error) error {
	if err := s.producer.BeginTransaction(); err != nil {
		return err
	}
	if err := produce(); err != nil {
		return err
	}
	return s.producer.EndTransaction(ctx, kgo.TryCommit)
}

func (s *session) Close() { s.producer.Close() }
