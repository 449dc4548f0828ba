package sinktest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/internal/tools/sink/kafka"
)

// Topic is that of Kafka's events.
const Topic = "ledger"

// Kafka is three brokers of kfake.
type Kafka struct{ *kfake.Cluster }

// StartKafka runs the brokers until the end of the test.
func StartKafka(t testing.TB, options ...kfake.Opt) Kafka {
	t.Helper()
	cluster, err := kfake.NewCluster(append(options, kfake.NumBrokers(3), kfake.DefaultNumPartitions(6))...)
	RequireNoError(t, err)
	t.Cleanup(cluster.Close)
	return Kafka{cluster}
}

// ListArguments implements Server.
func (k Kafka) ListArguments() []string {
	return []string{"kafka", "--brokers", strings.Join(k.ListenAddrs(), ","), "--topic", Topic}
}

// NewDestination implements Server.
func (k Kafka) NewDestination(t testing.TB) sink.Destination {
	destination, err := kafka.New(kafka.Config{Brokers: k.ListenAddrs(), Topic: Topic})
	RequireNoError(t, err)
	return destination
}

// InjectFault moves the leaders and coordinators, breaks the connection of the next write, and fails the next commit.
func (k Kafka) InjectFault(testing.TB) {
	k.ShufflePartitionLeaders()
	k.RehashCoordinators()
	k.ControlKey(kmsg.Produce.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) { return nil, errors.New("injected fault"), true })
	k.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.EndTxn}, Err: kerr.UnknownServerError})
}

// ReadRecords returns the committed records of Topic.
func (k Kafka) ReadRecords(ctx context.Context) (records []*kgo.Record, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	consumer, err := kgo.NewClient(kgo.SeedBrokers(k.ListenAddrs()...), kgo.ConsumeTopics(Topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())
	if err != nil {
		return nil, err
	}
	defer consumer.Close()
	offsets, err := kadm.NewClient(consumer).ListCommittedOffsets(ctx, Topic)
	if err := errors.Join(err, offsets.Error()); err != nil {
		return nil, err
	}
	endOffsets := map[int32]int64{}
	for partition, end := range offsets[Topic] {
		if end.Offset > 0 {
			endOffsets[partition] = end.Offset
		}
	}
	for len(endOffsets) > 0 {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return nil, err
		}
		for record := range fetches.RecordsAll() {
			if !record.Attrs.IsControl() {
				records = append(records, record)
			}
			if record.Offset+1 >= endOffsets[record.Partition] {
				delete(endOffsets, record.Partition)
			}
		}
	}
	return records, nil
}

// CompareEvents implements Server. It compares the events of each key, which must all be in one partition.
func (k Kafka) CompareEvents(ctx context.Context, expected []*pollardv1.TransferEvent) error {
	records, err := k.ReadRecords(ctx)
	if err != nil {
		return err
	}
	actualByKey, partitionByKey := map[string][]*pollardv1.TransferEvent{}, map[string]int32{}
	for _, record := range records {
		event, loss, err := decodeValue(record.Value)
		if err != nil {
			return err
		}
		key := string(record.Key)
		if record.Key == nil {
			key = fmt.Sprint("partition ", record.Partition)
		}
		if partition, isKnown := partitionByKey[key]; isKnown && partition != record.Partition {
			return fmt.Errorf("key %s is in partitions %d and %d", key, partition, record.Partition)
		}
		partitionByKey[key] = record.Partition
		if loss != nil {
			for key, events := range actualByKey {
				if partitionByKey[key] == record.Partition {
					actualByKey[key] = slices.DeleteFunc(events, func(event *pollardv1.TransferEvent) bool { return event.GetHeight() >= loss.FromHeight })
				}
			}
		} else if event.GetHeight() <= expected[len(expected)-1].GetHeight() {
			actualByKey[key] = append(actualByKey[key], event)
		}
	}
	expectedByKey := groupByKey(expected, len(k.PartitionInfos(Topic)))
	for _, byKey := range []map[string][]*pollardv1.TransferEvent{expectedByKey, actualByKey} {
		for key := range byKey {
			if err := compareLists(actualByKey[key], expectedByKey[key]); err != nil {
				return fmt.Errorf("key %s: %w", key, err)
			}
		}
	}
	return nil
}

func decodeValue(encoded []byte) (*pollardv1.TransferEvent, *sink.Loss, error) {
	var value struct {
		Event          json.RawMessage
		ReferenceBytes []byte
		Loss           *sink.Loss
	}
	if err := json.Unmarshal(encoded, &value); err != nil || value.Loss != nil {
		return nil, value.Loss, err
	}
	event := new(pollardv1.TransferEvent)
	err := protojson.Unmarshal(value.Event, event)
	if err == nil && value.ReferenceBytes != nil {
		setReference(event, value.ReferenceBytes)
	}
	return event, nil, err
}

func groupByKey(events []*pollardv1.TransferEvent, partitionCount int) map[string][]*pollardv1.TransferEvent {
	byKey := map[string][]*pollardv1.TransferEvent{}
	for _, event := range events {
		transfer, keys := event.GetTransfer(), map[string]bool{}
		for _, account := range []uint64{transfer.GetFrom(), transfer.GetTo(), transfer.GetCounterparty(), event.GetAccount(), event.GetEscrowAccount()} {
			keys[fmt.Sprint(account)] = true
		}
		for _, credit := range transfer.GetCredits() {
			keys[fmt.Sprint(credit.GetTo())] = true
		}
		if transfer.GetFrom() != 0 || event.GetLoss() != nil {
			delete(keys, "0")
		}
		for partition := 0; event.GetLoss() != nil && partition < partitionCount; partition++ {
			keys[fmt.Sprint("partition ", partition)] = true
		}
		for key := range keys {
			byKey[key] = append(byKey[key], event)
		}
	}
	return byKey
}
