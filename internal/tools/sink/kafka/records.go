package kafka

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/gateway/codec"
	"github.com/pollard-pay/pollard/internal/tools/sink"
)

// expectedEventBytes is the size of a plain transfer's value and keys, with room for a reference.
const expectedEventBytes = 512

// listAccounts returns the payer, even if it is 0, and each other account that event names, once. It reuses buffer.
func listAccounts(buffer []uint64, event sink.Event) []uint64 {
	transfer := event.GetTransfer()
	accounts := append(buffer[:0], transfer.GetFrom())
	addAccount := func(account uint64) {
		if account != 0 && !slices.Contains(accounts, account) {
			accounts = append(accounts, account)
		}
	}
	for _, account := range [...]uint64{transfer.GetTo(), transfer.GetCounterparty(), event.GetAccount(), event.GetEscrowAccount()} {
		addAccount(account)
	}
	for _, credit := range transfer.GetCredits() {
		addAccount(credit.GetTo())
	}
	return accounts
}

// appendValue appends {"asset": ..., "event": ...}, whose event is in the API's JSON. No asset's code needs escaping.
func appendValue(buffer []byte, event sink.Event) ([]byte, error) {
	buffer = append(append(append(buffer, `{"asset":"`...), event.Asset...), '"')
	message := event.TransferEvent
	if reference := message.GetTransfer().GetReference(); !utf8.ValidString(reference) {
		buffer = append(base64.StdEncoding.AppendEncode(append(buffer, `,"referenceBytes":"`...), []byte(reference)), '"')
		message = proto.CloneOf(message)
		message.Transfer.Reference = strings.ToValidUTF8(reference, "\uFFFD")
		if message.GetLimits() != nil {
			message.Limits.Reference = message.GetTransfer().GetReference()
		}
	}
	buffer, err := codec.JSON.MarshalAppend(append(buffer, `,"event":`...), message)
	return append(buffer, '}'), err
}

// recordBuffer has the memory of buildRecords.
type recordBuffer struct {
	records []kgo.Record
	bytes   []byte
}

// buildRecords returns, in the order of events, one record for each account of each event. KIND_LOST_BLOCKS goes to every
// partition. It overwrites the records of the previous call.
func (b *recordBuffer) buildRecords(events []sink.Event, topic string, partitionCount int) ([]kgo.Record, error) {
	records, buffer := slices.Grow(b.records[:0], 2*len(events)), slices.Grow(b.bytes[:0], expectedEventBytes*len(events))
	partitioner := kgo.StickyKeyPartitioner(nil).ForTopic(topic)
	var accounts []uint64
	for _, event := range events {
		start := len(buffer)
		var err error
		buffer, err = appendValue(buffer, event)
		if err != nil {
			return nil, sink.PermanentError{Cause: err}
		}
		value := buffer[start:]
		if event.GetLoss() != nil {
			records = appendBroadcast(records, value, topic, partitionCount)
			continue
		}
		accounts = listAccounts(accounts, event)
		for _, account := range accounts {
			start = len(buffer)
			buffer = strconv.AppendUint(buffer, account, 10)
			records = append(records, kgo.Record{Topic: topic, Key: buffer[start:], Value: value})
			record := &records[len(records)-1]
			record.Partition = int32(partitioner.Partition(record, partitionCount))
		}
	}
	b.records, b.bytes = records, buffer
	return records, nil
}

func buildLossRecords(loss *sink.Loss, topic string, partitionCount int) ([]kgo.Record, error) {
	value, err := json.Marshal(map[string]*sink.Loss{"loss": loss})
	return appendBroadcast(nil, value, topic, partitionCount), err
}

func appendBroadcast(records []kgo.Record, value []byte, topic string, partitionCount int) []kgo.Record {
	for partition := range int32(partitionCount) {
		records = append(records, kgo.Record{Topic: topic, Partition: partition, Value: value})
	}
	return records
}
