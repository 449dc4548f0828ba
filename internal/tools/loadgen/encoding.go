package loadgen

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// encoding writes the requests and reads the responses of calls with one element.
type encoding interface {
	encodeTransfer(*payment) []byte
	encodeAccountRead(account uint64) []byte
	encodeReceiptRead(client.Key) []byte
	// decodeReceipt reads a response of CreateTransfers or GetTransfers, which must be about the ID and From of its argument.
	decodeReceipt(response []byte, answer *client.Receipt) error
	decodeAccount(response []byte, account *client.Account) error
}

func checkSingleElement(count int) error {
	if count != 1 {
		return fmt.Errorf("the response has %d elements, expected 1", count)
	}
	return nil
}

func convertReceipt(message *pollardv1.Receipt, answer *client.Receipt) error {
	if id, _ := syntax.ParseUUID(message.GetId()); id != answer.ID || message.GetFrom() != answer.From {
		return fmt.Errorf("the receipt is about transfer %q of account %d, expected %s of %d", message.GetId(), message.GetFrom(), answer.ID, answer.From)
	}
	answer.Status, answer.Shard, answer.Reason, answer.Message = message.GetStatus(), message.GetShard(), message.GetReason(), message.GetMessage()
	answer.Epoch, answer.Number, answer.Height = message.GetEpoch(), message.GetNumber(), message.GetHeight()
	answer.RetryAfter = time.Duration(message.GetRetryAfterMs()) * time.Millisecond
	return nil
}

type binaryEncoding struct{}

func marshalBinary(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // It fails only for strings that are not UTF-8.
	return encoded
}

func (binaryEncoding) encodeTransfer(next *payment) []byte {
	request := pollardv1.CreateTransfersRequest{Transfers: []*pollardv1.Transfer{{Id: next.id.String(), From: next.from, To: next.to, Amount: next.amount}}}
	encoded, _ := request.MarshalVT() // It cannot fail.
	return encoded
}

func (binaryEncoding) encodeAccountRead(account uint64) []byte {
	return marshalBinary(&pollardv1.GetAccountsRequest{Ids: []uint64{account}})
}

func (binaryEncoding) encodeReceiptRead(key client.Key) []byte {
	return marshalBinary(&pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: key.ID.String(), From: key.From}}, StatusOnly: true})
}

func (binaryEncoding) decodeReceipt(response []byte, answer *client.Receipt) error {
	var message pollardv1.CreateTransfersResponse // GetTransfersResponse has its receipts under the same field number.
	if err := cmp.Or(message.UnmarshalVT(response), checkSingleElement(len(message.GetReceipts()))); err != nil {
		return err
	}
	return convertReceipt(message.GetReceipts()[0], answer)
}

func (binaryEncoding) decodeAccount(response []byte, account *client.Account) error {
	var message pollardv1.GetAccountsResponse
	if err := cmp.Or(proto.Unmarshal(response, &message), checkSingleElement(len(message.GetAccounts()))); err != nil {
		return err
	}
	first := message.GetAccounts()[0]
	*account = client.Account{ID: first.GetId(), Height: message.GetHeight(), Balance: first.GetBalance()}
	return nil
}

// jsonEncoding avoids protojson, which would double the cost of a call: see journal/load-generator.md.
type jsonEncoding struct{}

const typicalRequestBytes = 160

func appendField(text []byte, prefix string, value uint64) []byte {
	return append(strconv.AppendUint(append(append(text, prefix...), '"'), value, 10), '"')
}

func appendKey(prefix string, key client.Key) []byte {
	text := append(append(make([]byte, 0, typicalRequestBytes), prefix...), `{"id":"`...)
	return appendField(append(text, key.ID.String()...), `","from":`, key.From)
}

func (jsonEncoding) encodeTransfer(next *payment) []byte {
	text := appendKey(`{"transfers":[`, client.Key{ID: next.id, From: next.from})
	return append(appendField(appendField(text, `,"to":`, next.to), `,"amount":`, next.amount), "}]}"...)
}

func (jsonEncoding) encodeAccountRead(account uint64) []byte {
	return append(appendField(make([]byte, 0, 32), `{"ids":[`, account), "]}"...)
}

func (jsonEncoding) encodeReceiptRead(key client.Key) []byte {
	return append(appendKey(`{"keys":[`, key), `}],"statusOnly":true}`...)
}

func (jsonEncoding) decodeReceipt(response []byte, answer *client.Receipt) error {
	var message struct {
		Receipts []struct {
			ID           string `json:"id"`
			From         uint64 `json:"from,string"`
			Status       string `json:"status"`
			Reason       string `json:"reason"`
			Shard        uint32 `json:"shard"`
			Epoch        uint64 `json:"epoch,string"`
			Height       uint64 `json:"height,string"`
			Number       uint64 `json:"number,string"`
			Message      string `json:"message"`
			RetryAfterMs uint32 `json:"retryAfterMs"`
		} `json:"receipts"`
	}
	if err := cmp.Or(json.Unmarshal(response, &message), checkSingleElement(len(message.Receipts))); err != nil {
		return err
	}
	first := &message.Receipts[0]
	return convertReceipt(&pollardv1.Receipt{
		Id: first.ID, From: first.From, Status: client.Status(pollardv1.Status_value[first.Status]), Reason: first.Reason, Shard: first.Shard,
		Epoch: first.Epoch, Height: first.Height, Number: first.Number, Message: first.Message, RetryAfterMs: first.RetryAfterMs,
	}, answer)
}

func (jsonEncoding) decodeAccount(response []byte, account *client.Account) error {
	var message struct {
		Height   uint64 `json:"height,string"`
		Accounts []struct {
			ID      uint64 `json:"id,string"`
			Balance uint64 `json:"balance,string"`
		} `json:"accounts"`
	}
	if err := cmp.Or(json.Unmarshal(response, &message), checkSingleElement(len(message.Accounts))); err != nil {
		return err
	}
	*account = client.Account{ID: message.Accounts[0].ID, Height: message.Height, Balance: message.Accounts[0].Balance}
	return nil
}
