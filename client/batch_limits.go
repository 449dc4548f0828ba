package client

import (
	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// These limits are the API's. A submission above one is refused unsent, with the reason "batch_too_large".
const (
	// MaxBatchSize is the most elements that one call takes.
	MaxBatchSize = 8192
	// MaxBatchCredits is the most credits that the splits of one call have in total.
	MaxBatchCredits = MaxBatchSize * block.MaxLegs
	// MaxRequestBytes is the largest encoded request.
	MaxRequestBytes = 4 << 20
)

// reasonBatchTooLarge is not reasonInvalid, since the operation may have run in a smaller batch.
const reasonBatchTooLarge = "batch_too_large"

// requestFieldBytes is above the encoded size of a request's fields other than its transfers.
const requestFieldBytes = 32

// maxUncheckedJSONTransfers fit into a request beside maxMergedCredits, although JSON escapes a byte of text as up to 6.
const maxUncheckedJSONTransfers = MaxRequestBytes / (6*(block.MaxReferenceBytes+block.MaxExternalIDBytes) + 1024)

// creditBytes is about the largest binary encoding of a credit.
const creditBytes = 24

// countCreditEquivalents returns the transfer's credits, plus its text above that of a short reference in their size.
func (t *Transfer) countCreditEquivalents() int {
	return len(t.Credits) + max(len(t.Reference)+len(t.ExternalID)-block.MaxShortReferenceBytes, 0)/creditBytes
}

func checkBatchSize(count int) error {
	if count > MaxBatchSize {
		return connect.Errorf(connect.CodeInvalidArgument, "the batch has %d elements, above the limit of %d", count, MaxBatchSize)
	}
	return nil
}

// checkRequestSize returns an error if a request with transfers would exceed MaxRequestBytes in the encoding of protocol.
func checkRequestSize(transfers []Transfer, protocol Protocol) error {
	request := new(pollardv1.CreateTransfersRequest)
	for index := range transfers {
		if transfer := &transfers[index]; transfer.checkEncodable() == nil {
			request.Transfers = append(request.Transfers, transfer.encode(new(pollardv1.Transfer)))
		}
	}
	byteCount := proto.Size(request)
	if protocol == ProtocolJSON {
		encoded, err := protojson.Marshal(request)
		if err != nil {
			return err
		}
		byteCount = len(encoded)
	}
	byteCount += requestFieldBytes
	if byteCount > MaxRequestBytes {
		return connect.Errorf(connect.CodeInvalidArgument, "the batch needs a request of %d bytes, above the limit of %d", byteCount, MaxRequestBytes)
	}
	return nil
}
