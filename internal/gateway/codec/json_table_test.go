package codec

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// listMessageTypes returns every message of the public API, in a fixed order.
func listMessageTypes() (types []protoreflect.MessageType) {
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if strings.HasPrefix(string(messageType.Descriptor().FullName()), "pollard.v1.") {
			types = append(types, messageType)
		}
		return true
	})
	slices.SortFunc(types, func(a, b protoreflect.MessageType) int {
		return strings.Compare(string(a.Descriptor().FullName()), string(b.Descriptor().FullName()))
	})
	return types
}

func drawOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// fillMessage sets about three quarters of the fields of message.
func fillMessage(random *rand.Rand, message protoreflect.Message) protoreflect.Message {
	if timestamp, isTimestamp := message.Interface().(*timestamppb.Timestamp); isTimestamp {
		timestamp.Seconds = drawOne[int64](random, 0, -62135596800, 1_800_000_000, 253402300799)
		timestamp.Nanos = drawOne[int32](random, 0, 1, 10, 1000, 100_000, 120_000_000, 999_999_999)
	}
	if message.Descriptor().FullName().Parent() == "google.protobuf" {
		return message
	}
	for index := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(index); {
		case random.IntN(4) == 0 || field.IsMap():
		case field.IsList():
			list := message.Mutable(field).List()
			for range random.IntN(3) {
				list.Append(drawValue(random, field, list.NewElement()))
			}
		default:
			message.Set(field, drawValue(random, field, message.NewField(field)))
		}
	}
	return message
}

// drawValue returns a value of the type of zero.
func drawValue(random *rand.Rand, field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	bits := drawOne(random, 0, 9, 10, math.MaxUint32, math.MaxInt64, math.MaxUint64, random.Uint64()>>random.IntN(64))
	text := drawOne(random, "", "plain", "plain", "café ☕", "\"\\/\b\f\n\r\t\x00\x1f\x7f<>&\u2028}]")
	switch value := zero.Interface().(type) {
	case protoreflect.Message:
		return protoreflect.ValueOfMessage(fillMessage(random, value))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(random.IntN(field.Enum().Values().Len()+2) - 1))
	case bool:
		return protoreflect.ValueOfBool(bits%2 == 0)
	case string:
		return protoreflect.ValueOfString(text)
	case []byte:
		return protoreflect.ValueOfBytes([]byte(text))
	}
	return protoreflect.ValueOf(reflect.ValueOf(bits).Convert(reflect.TypeOf(zero.Interface())).Interface())
}

func TestEveryMessageMatchesProtojson(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, messageType := range listMessageTypes() {
		for range 100 {
			message := fillMessage(random, messageType.New()).Interface()
			var expected bytes.Buffer
			if err := json.Compact(&expected, []byte(jsonOptions.Format(message))); err != nil {
				t.Fatal(err)
			}
			if actual, err := JSON.MarshalAppend([]byte("prefix"), message); err != nil || string(actual) != "prefix"+expected.String() {
				t.Fatalf("encoded %s with error %v, expected %s", actual, err, &expected)
			}
			options := protojson.MarshalOptions{UseProtoNames: random.IntN(2) == 0, UseEnumNumbers: random.IntN(8) == 0, EmitUnpopulated: random.IntN(4) == 0}
			// The decoder must not keep a field of the message's previous content.
			decoded := fillMessage(random, messageType.New()).Interface()
			if err := JSON.Unmarshal([]byte(options.Format(message)), decoded); err != nil || !proto.Equal(decoded, message) {
				t.Fatalf("decoded {%v} with error %v, expected {%v}", decoded, err, message)
			}
		}
	}
}

func TestValueWithoutAnEncodingIsAnError(t *testing.T) {
	for _, transfer := range []*pollardv1.Transfer{{Reference: "\xff"}, {ExpiresAt: &timestamppb.Timestamp{Nanos: -1}}} {
		if encoded, err := JSON.MarshalAppend(nil, &pollardv1.CreateTransfersRequest{Transfers: []*pollardv1.Transfer{transfer, {}}}); err == nil {
			t.Errorf("encoded %s, expected an error", encoded)
		}
	}
}

// A field of a kind that the tables lack would make each call several times as expensive.
func TestMessagesOfSmallCallsHaveTables(t *testing.T) {
	for _, message := range []proto.Message{
		new(pollardv1.CreateTransfersRequest), new(pollardv1.CreateTransfersResponse), new(pollardv1.Transfer), new(pollardv1.Receipt),
		new(pollardv1.GetTransfersRequest), new(pollardv1.GetTransfersResponse), new(pollardv1.TransferKey),
		new(pollardv1.GetAccountsRequest), new(pollardv1.GetAccountsResponse), new(pollardv1.Account),
		new(pollardv1.ListEntriesRequest), new(pollardv1.ListEntriesResponse), new(pollardv1.Entry),
	} {
		if getTable(reflect.TypeOf(message).Elem()).fields == nil {
			t.Errorf("%T has a field that bindKind does not handle", message)
		}
	}
}

func FuzzEveryMessageDecodesAsProtojson(f *testing.F) {
	random, types := rand.New(rand.NewPCG(3, 4)), listMessageTypes()
	for typeIndex, messageType := range types {
		for range 10 {
			text := []byte(protojson.MarshalOptions{}.Format(fillMessage(random, messageType.New()).Interface()))
			text[random.IntN(len(text))] = drawOne(random, []byte("eE-.0 9\",:{}[]\\\xff")...)
			f.Add(uint(typeIndex), string(text))
		}
	}
	f.Fuzz(func(t *testing.T, typeIndex uint, text string) {
		messageType := types[typeIndex%uint(len(types))]
		_ = compareDecoders(t, text, messageType.New().Interface(), messageType.New().Interface())
	})
}

func BenchmarkJSON(b *testing.B) {
	const id = "0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40"
	request := []byte(`{"transfers":[{"id":"` + id + `","from":"20000001","to":"31000002","amount":"250"}]}`)
	b.Run("payment_request", func(b *testing.B) {
		for b.Loop() {
			if err := JSON.Unmarshal(request, new(pollardv1.CreateTransfersRequest)); err != nil {
				b.Fatal(err)
			}
		}
	})
	for name, response := range map[string]proto.Message{
		"payment_response": &pollardv1.CreateTransfersResponse{Receipts: []*pollardv1.Receipt{
			{Id: id, From: 20000001, Status: pollardv1.Status_STATUS_FINAL, Shard: 3, Epoch: 1, Height: 123456, Number: 4567},
		}},
		"balance_response": &pollardv1.GetAccountsResponse{Height: 123456, Accounts: []*pollardv1.Account{{Id: 20000001, Balance: 99750, Available: 99750}}},
	} {
		b.Run(name, func(b *testing.B) {
			for buffer := []byte(nil); b.Loop(); {
				buffer, _ = JSON.MarshalAppend(buffer[:0], response)
			}
		})
	}
}
