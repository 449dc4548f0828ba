package apicodec

import (
	"math"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

const (
	typicalTransferJSONBytes = 110
	// minReceiptJSONBytes is below the size of any receipt that appendReceiptsJSON writes.
	minReceiptJSONBytes = 120
)

// appendRequestJSON appends request, and leaves each transfer that is not a plain payment to protojson.
func appendRequestJSON(buffer []byte, request *pollardv1.CreateTransfersRequest) (_ []byte, err error) {
	buffer = append(buffer, `{"transfers":[`...)
	for index, transfer := range request.GetTransfers() {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if transfer.GetKind() != pollardv1.Kind_KIND_TRANSFER || transfer.GetExpiresAt() != nil || len(transfer.GetCredits()) > 0 ||
			transfer.GetHoldId() != "" || transfer.GetPaymentId() != "" {
			if buffer, err = (protojson.MarshalOptions{}).MarshalAppend(buffer, transfer); err != nil {
				return nil, err
			}
			continue
		}
		buffer = appendString(buffer, `{"id":`, transfer.GetId())
		buffer = appendUint64(buffer, `,"from":`, transfer.GetFrom())
		buffer = appendUint64(buffer, `,"to":`, transfer.GetTo())
		buffer = appendUint64(buffer, `,"amount":`, transfer.GetAmount())
		if transfer.GetReference() != "" {
			buffer = appendString(buffer, `,"reference":`, transfer.GetReference())
		}
		buffer = append(buffer, '}')
	}
	return append(appendEnum(buffer, `],"wait":`, pollardv1.Wait_name, int32(request.GetWait())), '}'), nil
}

// scanResponse reports whether it has decoded text into response. If not, response may be partly set.
func scanResponse(text string, response *pollardv1.CreateTransfersResponse) bool {
	s := scanner{text}
	return s.scanMessage(func(name string) (fieldNumber int, ok bool) {
		if name == "receipts" {
			response.Receipts, ok = scanList(&s, minReceiptJSONBytes, s.scanReceipt)
		}
		return 1, ok
	})
}

func (s *scanner) scanReceipt(receipt *pollardv1.Receipt) bool {
	return s.scanObject(func(name string) (fieldNumber int, ok bool) {
		switch name {
		case "id":
			receipt.Id, ok = s.scanString()
			return 1, ok
		case "from":
			receipt.From, ok = s.scanUint64()
			return 2, ok
		case "status":
			receipt.Status, ok = scanEnum[pollardv1.Status](s, pollardv1.Status_value)
			return 3, ok
		case "reason":
			receipt.Reason, ok = s.scanClonedString()
			return 4, ok
		case "shard":
			receipt.Shard, ok = s.scanUint32()
			return 5, ok
		case "epoch":
			receipt.Epoch, ok = s.scanUint64()
			return 6, ok
		case "height":
			receipt.Height, ok = s.scanUint64()
			return 7, ok
		case "number":
			receipt.Number, ok = s.scanUint64()
			return 8, ok
		case "message":
			receipt.Message, ok = s.scanClonedString()
			return 9, ok
		case "retryAfterMs":
			receipt.RetryAfterMs, ok = s.scanUint32()
			return 10, ok
		}
		return 0, false
	})
}

// scanClonedString reads a string that the SDK's caller may keep, and which must not retain the whole response.
func (s *scanner) scanClonedString() (string, bool) {
	value, ok := s.scanString()
	return strings.Clone(value), ok
}

func (s *scanner) scanUint32() (uint32, bool) {
	value, ok := s.scanUint64()
	return uint32(value), ok && value <= math.MaxUint32
}
