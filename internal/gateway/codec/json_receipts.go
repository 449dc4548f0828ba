package codec

import (
	"encoding/json"
	"strconv"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

const typicalReceiptJSONBytes = 220

func hasDetails(receipt *pollardv1.Receipt) bool {
	return receipt.GetTransfer() != nil || receipt.RefundedAmount != nil || receipt.Caller != nil
}

// appendReceiptsJSON appends a message whose only field is receipts, none of which has details.
func appendReceiptsJSON(buffer []byte, receipts []*pollardv1.Receipt) []byte {
	buffer = append(buffer, `{"receipts":[`...)
	for index, receipt := range receipts {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendString(buffer, `{"id":`, receipt.GetId())
		buffer = appendUint64(buffer, `,"from":`, receipt.GetFrom())
		buffer = appendEnum(buffer, `,"status":`, pollardv1.Status_name, int32(receipt.GetStatus()))
		buffer = appendString(buffer, `,"reason":`, receipt.GetReason())
		buffer = appendNumber(buffer, `,"shard":`, int64(receipt.GetShard()))
		buffer = appendUint64(buffer, `,"epoch":`, receipt.GetEpoch())
		buffer = appendUint64(buffer, `,"height":`, receipt.GetHeight())
		buffer = appendUint64(buffer, `,"number":`, receipt.GetNumber())
		buffer = appendString(buffer, `,"message":`, receipt.GetMessage())
		buffer = appendNumber(buffer, `,"retryAfterMs":`, int64(receipt.GetRetryAfterMs()))
		if receipt.Account != nil {
			buffer = appendUint64(buffer, `,"account":`, receipt.GetAccount())
		}
		if receipt.HoldEnding != nil {
			buffer = appendEnum(buffer, `,"holdEnding":`, pollardv1.Kind_name, int32(receipt.GetHoldEnding()))
		}
		if receipt.AsOfHeight != nil {
			buffer = appendUint64(buffer, `,"asOfHeight":`, receipt.GetAsOfHeight())
		}
		buffer = append(buffer, '}')
	}
	return append(buffer, "]}"...)
}

func appendNumber(buffer []byte, prefix string, value int64) []byte {
	return strconv.AppendInt(append(buffer, prefix...), value, 10)
}

// appendUint64 quotes the value, as the JSON mapping requires for 64-bit integers.
func appendUint64(buffer []byte, prefix string, value uint64) []byte {
	return append(strconv.AppendUint(append(append(buffer, prefix...), '"'), value, 10), '"')
}

func appendEnum(buffer []byte, prefix string, names map[int32]string, value int32) []byte {
	if name, isKnown := names[value]; isKnown {
		return appendString(buffer, prefix, name)
	}
	return appendNumber(buffer, prefix, int64(value))
}

func appendString(buffer []byte, prefix, value string) []byte {
	buffer = append(buffer, prefix...)
	if countPlainBytes(value) == len(value) {
		return append(append(append(buffer, '"'), value...), '"')
	}
	// Encoding a string cannot fail.
	quoted, _ := json.Marshal(value)
	return append(buffer, quoted...)
}

// countPlainBytes returns the length of the longest prefix that a JSON string holds without an escape.
func countPlainBytes(text string) int {
	for index := range len(text) {
		if next := text[index]; next < ' ' || next == '"' || next == '\\' {
			return index
		}
	}
	return len(text)
}
