package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	// busyAccountPayments is the length of the busy account's statement.
	busyAccountPayments = 100_000
	// expiryDelay places the expiry of the holds inside the measurement.
	expiryDelay = 2 * time.Second
)

// load is repeated by callerCount callers. call returns how it ended.
type load struct {
	callerCount int
	prepare     func(n *noise, scale int) error
	call        func(ctx context.Context, c caller) string
}

var emptyCredits []byte

var loads = map[string]load{
	"none": {},
	"holds": {prepare: func(n *noise, scale int) error {
		return n.submitTransfers(400_000*scale, func() client.Transfer {
			return client.NewHold(n.drawAccount(1), n.drawAccount(2), 1, n.start.Add(expiryDelay))
		})
	}},
	"resends": {callerCount: 64, call: func(ctx context.Context, c caller) string {
		return c.callUnary(ctx, "CreateTransfers", bytes.NewReader(c.batchTemplate))
	}},
	"statements": {500, prepareBusyAccount, readStatement},
	"cancelled-statements": {64, prepareBusyAccount, func(ctx context.Context, c caller) string {
		ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		return readStatement(ctx, c)
	}},
	"unread-streams": {callerCount: 200, call: func(ctx context.Context, c caller) string {
		return c.holdStream(ctx, "SubmitTransfers", &streamReader{noise: c.noise})
	}},
	"unread-feeds": {callerCount: 1024, call: func(ctx context.Context, c caller) string {
		return c.holdStream(ctx, "WatchTransfers", bytes.NewReader(encodeEnvelopePrefix(0)))
	}},
	"unread-exports": {callerCount: 8, call: func(ctx context.Context, c caller) string {
		return c.holdStream(ctx, "ExportAccounts", bytes.NewReader(encodeEnvelopePrefix(0)))
	}},
	"full-batches": {callerCount: 2000, call: func(ctx context.Context, c caller) string {
		return c.callUnary(ctx, "CreateTransfers", c.newBatchReader())
	}},
	// A well-behaved backend that starts at 24,000 payments a second. Its outcomes show until when it is refused.
	"surge": {callerCount: 100, call: func(ctx context.Context, c caller) string {
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second)))
		go c.submitSurgeBatch(ctx)
		return "sent"
	}},
	"empty-credits": {64, func(*noise, int) error {
		credits := make([]*pollardv1.Credit, 2_000_000)
		emptyCredits = encodeMessage(&pollardv1.CreateTransfersRequest{Transfers: []*pollardv1.Transfer{{Credits: credits}}})
		return nil
	}, func(ctx context.Context, c caller) string {
		return c.callUnary(ctx, "CreateTransfers", bytes.NewReader(emptyCredits))
	}},
}

func prepareBusyAccount(n *noise, _ int) error {
	return n.submitTransfers(busyAccountPayments, func() client.Transfer {
		return client.Transfer{From: n.drawAccount(rand.Int()), To: n.getBusyAccount(), Amount: 1}
	})
}

func (n *noise) submitSurgeBatch(ctx context.Context) {
	transfers, second := make([]client.Transfer, 240), int(time.Since(n.start).Seconds())
	for index := range transfers {
		transfers[index] = client.Transfer{From: n.drawAccount(index), To: n.drawAccount(index), Amount: 1}
	}
	receipts, _ := n.ledger.CreateTransfers(ctx, transfers, client.SubmitOptions{ReturnRefusals: true}) // The only error is the load's end.
	if slices.ContainsFunc(receipts, func(receipt client.Receipt) bool { return receipt.Status == client.StatusRefused }) {
		n.recordOutcome(ctx, fmt.Sprintf("refused@%02ds", second))
	}
}

func readStatement(ctx context.Context, c caller) string {
	request := &pollardv1.ListEntriesRequest{Account: c.getBusyAccount(), Limit: 1000, Descending: true}
	return c.callUnary(ctx, "ListEntries", bytes.NewReader(encodeMessage(request)))
}

func (n *noise) getBusyAccount() uint64 {
	return uint64(block.NewAccountID(1, 1, len(n.routing.GetShards())))
}

// drawAccount returns one of this program's accounts on the shard, other than the busy account.
func (n *noise) drawAccount(shard int) uint64 {
	shards := n.routing.GetShards()
	shard %= len(shards)
	return uint64(block.NewAccountID(block.ShardID(shard), 3+2*rand.Uint64N(shards[shard].GetAccountCount()/2-1), len(shards)))
}

func (n *noise) submitTransfers(count int, newTransfer func() client.Transfer) error {
	var group errgroup.Group
	group.SetLimit(16)
	for ; count > 0; count -= client.MaxBatchSize {
		transfers := make([]client.Transfer, min(count, client.MaxBatchSize))
		for index := range transfers {
			transfers[index] = newTransfer()
		}
		group.Go(func() error {
			_, err := n.ledger.CreateTransfers(context.Background(), transfers, client.SubmitOptions{})
			return err
		})
	}
	return group.Wait()
}

func encodeMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

func encodeEnvelopePrefix(size int) []byte {
	return binary.BigEndian.AppendUint32([]byte{0}, uint32(size))
}

const (
	// transferBytes is the size of each element of a batch. Its reference pads it to that.
	transferBytes = 64
	// batchNumberOffset is the position in an element of the last 8 digits of its ID.
	batchNumberOffset = 4 + 28
)

// encodeBatchTemplate returns a full batch of cross-shard transfers.
func (n *noise) encodeBatchTemplate() []byte {
	request := new(pollardv1.CreateTransfersRequest)
	for shard := range client.MaxBatchSize {
		transfer := &pollardv1.Transfer{Id: client.NewID().String(), From: n.drawAccount(shard), To: n.drawAccount(shard + 1), Amount: 1}
		const framingBytes = 2
		transfer.Reference = strings.Repeat(".", transferBytes-transfer.SizeVT()-2*framingBytes)
		request.Transfers = append(request.Transfers, transfer)
	}
	return encodeMessage(request)
}

// batchReader returns the batch template with new IDs. An open call thus takes no memory here, and little CPU time.
type batchReader struct {
	template    []byte
	batchNumber string
	offset      int
}

func (n *noise) newBatchReader() *batchReader {
	return &batchReader{template: n.batchTemplate, batchNumber: fmt.Sprintf("%08x", n.batchCount.Add(1))}
}

func (r *batchReader) Read(buffer []byte) (int, error) {
	count := copy(buffer, r.template[r.offset:])
	if count == 0 {
		return 0, io.EOF
	}
	for start := batchNumberOffset - r.offset%transferBytes; start < count; start += transferBytes {
		copy(buffer[max(start, 0):count], r.batchNumber[min(max(-start, 0), len(r.batchNumber)):])
	}
	r.offset += count
	return count, nil
}

// streamReader generates batches without end.
type streamReader struct {
	noise   *noise
	current io.Reader
}

func (r *streamReader) Read(buffer []byte) (int, error) {
	if r.current != nil {
		if count, _ := r.current.Read(buffer); count > 0 {
			return count, nil
		}
	}
	r.current = io.MultiReader(bytes.NewReader(encodeEnvelopePrefix(client.MaxBatchSize*transferBytes)), r.noise.newBatchReader())
	return r.current.Read(buffer)
}

// caller is one connection, which several goroutines share.
type caller struct {
	*noise
	transport *http.Transport
	endpoint  string
	number    int
}

func (c caller) post(ctx context.Context, method, contentType string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint+"/pollard.v1.LedgerService/"+method, body)
	if err != nil {
		return nil, err
	}
	if _, isBatch := body.(*batchReader); isBatch {
		request.ContentLength = client.MaxBatchSize * transferBytes
	}
	request.Header = http.Header{"Authorization": {"Bearer " + c.config.Token}, "Content-Type": {contentType}, "Pollard-Replay": {"never"}}
	return c.transport.RoundTrip(request)
}

func (c caller) callUnary(ctx context.Context, method string, body io.Reader) string {
	response, err := c.post(ctx, method, "application/proto", body)
	if err != nil {
		return "failed"
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return "failed"
	}
	return fmt.Sprint(response.StatusCode)
}

// holdStream opens a stream and never reads it.
func (c caller) holdStream(ctx context.Context, method string, body io.Reader) string {
	response, err := c.post(ctx, method, "application/connect+proto", body)
	if err != nil {
		return "failed"
	}
	<-ctx.Done()
	return fmt.Sprint(response.Body.Close())
}
