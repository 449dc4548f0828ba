package codec

import (
	"bytes"
	"context"
	"io"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// maxJSONDepth exceeds the nesting of every request.
const maxJSONDepth = 16

// Limits bound the lists of a message before it is decoded. An empty element takes 2 bytes to send and up to 200
// once decoded, so a limit on the size of a message does not bound the memory that it takes.
type Limits struct {
	// MaxListSize applies to each list at any depth, and MaxNestedCount to all elements of elements together.
	MaxListSize, MaxNestedCount int
	// Admit gets the number of elements in the message's own lists and in deeper ones, and the error of an exceeded
	// limit, if any. The message is decoded if it returns nil.
	Admit func(ctx context.Context, elementCount, nestedCount int, excess error) error
}

// Unmarshal is codec.Unmarshal within the limits.
func (l *Limits) Unmarshal(ctx context.Context, codec Codec, data []byte, message any) error {
	counter := elementCounter{limits: l}
	if codec.Name() == connect.CodecNameProto {
		counter.countBinary(data, getBinaryLayout(message.(proto.Message).ProtoReflect().Descriptor()), false)
	} else {
		counter.countJSON(data)
	}
	if counter.nestedCount > l.MaxNestedCount {
		counter.excess = connect.Errorf(connect.CodeInvalidArgument, "the request's nested lists, such as credits, have more than %d elements in all",
			l.MaxNestedCount)
	}
	if err := l.Admit(ctx, counter.elementCount, counter.nestedCount, counter.excess); err != nil {
		return err
	}
	return codec.Unmarshal(data, message)
}

// LimitElements returns codec with limits.
func LimitElements(codec Codec, limits Limits) connect.Codec {
	return &limitedCodec{codec, limits}
}

type limitedCodec struct {
	Codec
	limits Limits
}

func (c *limitedCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	return readMessage(source, func(data []byte) error { return c.limits.Unmarshal(ctx, c.Codec, data, message) })
}

// elementCounter counts at least the elements that a decoder would allocate before it ends or fails.
type elementCounter struct {
	limits                    *Limits
	elementCount, nestedCount int
	excess                    error
}

func (c *elementCounter) addElements(count int, isNested bool) {
	if isNested {
		c.nestedCount += count
	} else {
		c.elementCount += count
	}
}

func (c *elementCounter) recordExcess(name string, size int) {
	if c.excess == nil {
		c.excess = connect.Errorf(connect.CodeInvalidArgument, "%.64s has %d elements, expected 1 to %d", name, size, c.limits.MaxListSize)
	}
}

func (c *elementCounter) countBinary(data []byte, layout *binaryLayout, isNested bool) {
	var sizes [maxListCount]int32
	for len(data) > 0 && c.nestedCount <= c.limits.MaxNestedCount {
		number, wireType, value, length := consumeField(data)
		if length < 0 {
			// The generated decoders accept some encodings that this parser does not, so none may see the rest.
			c.excess = connect.Errorf(connect.CodeInvalidArgument, "unmarshal message: %v", protowire.ParseError(length))
			return
		}
		data = data[length:]
		if int(number) >= len(layout.fields) {
			continue
		}
		field, count := &layout.fields[number], 1
		switch {
		case wireType != protowire.BytesType:
		case field.message != nil:
			c.countBinary(value, field.message, true)
		case field.isPackable:
			count = countVarints(value)
		}
		if field.isList {
			c.addElements(count, isNested)
			sizes[field.listIndex] += int32(count)
		}
	}
	for index, name := range layout.listNames {
		if int(sizes[index]) > c.limits.MaxListSize {
			c.recordExcess(name, int(sizes[index]))
		}
	}
}

// consumeField is protowire.ConsumeField that also returns the value of a field with protowire.BytesType.
func consumeField(data []byte) (number protowire.Number, wireType protowire.Type, value []byte, length int) {
	number, wireType, tagLength := protowire.ConsumeTag(data)
	switch {
	case tagLength < 0:
		return 0, 0, nil, tagLength
	case wireType == protowire.BytesType:
		value, length = protowire.ConsumeBytes(data[tagLength:])
	case wireType == protowire.VarintType:
		_, length = protowire.ConsumeVarint(data[tagLength:])
	default:
		length = protowire.ConsumeFieldValue(number, wireType, data[tagLength:])
	}
	if length < 0 {
		return 0, 0, nil, length
	}
	return number, wireType, value, tagLength + length
}

// countVarints counts the elements of a packed list. No request has a list of fixed-width numbers.
func countVarints(data []byte) (count int) {
	for _, next := range data {
		count += int(^next >> 7)
	}
	return count
}

func (c *elementCounter) countJSON(data []byte) {
	// A container is an open object or array. name is the last string before it.
	type container struct {
		name    []byte
		isArray bool
		size    int
	}
	var open [maxJSONDepth + 1]container
	var lastString []byte
	depth := 0
	for index := 0; index < len(data) && c.nestedCount <= c.limits.MaxNestedCount; index++ {
		switch next := data[index]; next {
		case '"':
			start := index + 1
			for index++; index < len(data) && data[index] != '"'; index++ {
				if data[index] == '\\' {
					index++
				}
			}
			lastString = data[start:min(index, len(data))]
		case '{', '[':
			depth++
			if depth > maxJSONDepth {
				c.excess = connect.Errorf(connect.CodeInvalidArgument, "the request is nested more than %d levels deep", maxJSONDepth)
				return
			}
			open[depth] = container{name: lastString, isArray: next == '['}
			fallthrough
		case ',':
			open[depth].size++
			if open[depth].isArray {
				c.addElements(1, depth > 2)
			}
		case '}', ']':
			c.checkContainer(open[depth].isArray, open[depth].name, open[depth].size)
			depth = max(depth-1, 0)
		}
	}
	// A decoder allocates the elements of an array before it misses the closing bracket.
	for _, unclosed := range open[1 : depth+1] {
		c.checkContainer(unclosed.isArray, unclosed.name, unclosed.size)
	}
}

func (c *elementCounter) checkContainer(isArray bool, name []byte, size int) {
	if isArray && size > c.limits.MaxListSize {
		c.recordExcess(string(bytes.ToValidUTF8(name, nil)), size)
	}
}
