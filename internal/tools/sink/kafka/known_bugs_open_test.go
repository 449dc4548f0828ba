package kafka_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// startUsedKafka returns brokers with the events of height 1, and the destination and session that have committed them.
func startUsedKafka(t *testing.T) (sinktest.Kafka, sink.Destination, sink.Session) {
	server := sinktest.StartKafka(t)
	destination := server.NewDestination(t)
	session, _ := sinktest.OpenSession(t, destination)
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(sinktest.NewPayments(1, 10)...)))
	return server, destination, session
}

// The filler records take the place of a day's commit markers, which compaction keeps.
func TestKnownBugOpenReadsOnlyTheTailOfTheCheckpoints(t *testing.T) {
	t.Parallel()
	const fillerCount = 20_000
	server, destination, session := startUsedKafka(t)
	producer, err := kgo.NewClient(kgo.SeedBrokers(server.ListenAddrs()...))
	sinktest.RequireNoError(t, err)
	defer producer.Close()
	fillers := make([]*kgo.Record, fillerCount)
	for index := range fillers {
		fillers[index] = &kgo.Record{Topic: checkpointTopic, Key: []byte("filler")}
	}
	sinktest.RequireNoError(t, producer.ProduceSync(t.Context(), fillers...).FirstErr())
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(sinktest.NewPayments(2, 10)...)))

	var lowestOffset atomic.Int64
	lowestOffset.Store(fillerCount)
	server.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		for _, topic := range request.(*kmsg.FetchRequest).Topics {
			for _, partition := range topic.Partitions {
				lowestOffset.Store(min(lowestOffset.Load(), partition.FetchOffset))
			}
		}
		return nil, nil, false
	})
	if _, checkpoint := sinktest.OpenSession(t, destination); checkpoint.Height != 2 {
		t.Fatalf("the checkpoint has height %d, expected 2", checkpoint.Height)
	}
	if offset := lowestOffset.Load(); offset < fillerCount/2 {
		err = fmt.Errorf("the read starts at offset %d, although the newest checkpoint is above offset %d", offset, fillerCount)
	}
	knownbug.ExpectFailure(t, "the read starts at offset 0,", err)
}

// The test makes the calls of two sink.Run, in the order that results when Open takes longer than the delay of a retry.
func TestKnownBugSecondSinkTakesOverDespiteASlowOpen(t *testing.T) {
	t.Parallel()
	const attemptCount = 3
	server, first, _ := startUsedKafka(t)
	second, isFirstRunning := server.NewDestination(t), true
	var err error
	for range attemptCount {
		session, checkpoint := sinktest.OpenSession(t, second)
		if isFirstRunning {
			reopened, stored, openError := first.Open(t.Context())
			if openError == nil {
				t.Cleanup(reopened.Close)
			}
			isFirstRunning = !errors.As(openError, new(sink.PermanentError)) && stored.Epoch <= 1
		}
		checkpoint.Epoch++
		if err = session.Commit(t.Context(), sink.Transaction{Checkpoint: checkpoint}); err == nil {
			break
		}
	}
	knownbug.ExpectFailure(t, "INVALID_PRODUCER_EPOCH|PRODUCER_FENCED", err)
}

// The leader of the events acknowledges records and does not keep them, as after an unclean leader election.
func TestKnownBugOpenNoticesLostRecords(t *testing.T) {
	t.Parallel()
	const checkpointBroker, eventBroker = 0, 1
	server, destination, _ := startUsedKafka(t)
	sinktest.RequireNoError(t, server.MoveTopicPartition(checkpointTopic, 0, checkpointBroker))
	var endOffsets []int64
	for partition := range int32(len(server.PartitionInfos(sinktest.Topic))) {
		sinktest.RequireNoError(t, server.MoveTopicPartition(sinktest.Topic, partition, eventBroker))
		endOffsets = append(endOffsets, server.PartitionInfo(sinktest.Topic, partition).HighWatermark)
	}
	session, _ := sinktest.OpenSession(t, destination)
	server.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		server.KeepControl()
		if server.CurrentNode() != eventBroker {
			return nil, nil, false
		}
		response := request.ResponseKind().(*kmsg.ProduceResponse)
		for _, topic := range request.(*kmsg.ProduceRequest).Topics {
			answer := kmsg.ProduceResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID}
			for _, partition := range topic.Partitions {
				answer.Partitions = append(answer.Partitions, kmsg.ProduceResponseTopicPartition{Partition: partition.Partition, BaseOffset: endOffsets[partition.Partition]})
			}
			response.Topics = append(response.Topics, answer)
		}
		return response, nil, true
	})
	before, err := server.ReadRecords(t.Context())
	sinktest.RequireNoError(t, err)
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(sinktest.NewPayments(2, 100)...)))
	if after, err := server.ReadRecords(t.Context()); err != nil || len(after) != len(before) {
		t.Fatalf("the topic has %d records with error %v, expected the %d of height 1", len(after), err, len(before))
	}

	if session, checkpoint, openError := destination.Open(t.Context()); openError == nil {
		session.Close()
		if checkpoint.Height > 1 {
			err = fmt.Errorf("the sink continues after height %d, whose records the topic lacks", checkpoint.Height)
		}
	}
	knownbug.ExpectFailure(t, "continues after height 2", err)
}
