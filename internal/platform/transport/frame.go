package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A frame is the payload's length and a type ID, both 32 bits in little-endian order, and then the
// payload. The type ID is the CRC-32 of the message's full name. A frame of eight zero bytes is a ping, and any other of type 0 is padding.
const frameHeaderBytes = 8

// maxRetainedBufferBytes is the largest buffer that a reader keeps between frames.
const maxRetainedBufferBytes = 4 << 20

// minBulkFrameBytes exceeds the payload of a control message. A receiver cannot tell the two connections apart.
const minBulkFrameBytes = 32 << 10

var errMalformedFrame = errors.New("malformed frame")

type typeRegistry struct {
	ids   map[protoreflect.FullName]uint32
	types map[uint32]protoreflect.MessageType
}

var getTypeRegistry = sync.OnceValue(func() typeRegistry {
	registry := typeRegistry{make(map[protoreflect.FullName]uint32), make(map[uint32]protoreflect.MessageType)}
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if name := messageType.Descriptor().FullName(); name.Parent() == "pollard.wire" {
			id := crc32.ChecksumIEEE([]byte(name))
			if id == 0 || registry.types[id] != nil {
				panic(fmt.Sprintf("type ID %#x of message %s is taken", id, name))
			}
			registry.ids[name], registry.types[id] = id, messageType
		}
		return true
	})
	return registry
})

var getBlockBodyID = sync.OnceValue(func() uint32 { return getTypeRegistry().ids[proto.MessageName(&wire.BlockBody{})] })

func appendFrame(buffer []byte, message proto.Message) ([]byte, error) {
	id, exists := getTypeRegistry().ids[proto.MessageName(message)]
	if !exists {
		return buffer, fmt.Errorf("%s is not a peer message", proto.MessageName(message))
	}
	extended, err := proto.MarshalOptions{}.MarshalAppend(binary.LittleEndian.AppendUint64(buffer, uint64(id)<<32), message)
	if err != nil {
		return buffer, fmt.Errorf("encode %s: %w", proto.MessageName(message), err)
	}
	binary.LittleEndian.PutUint32(extended[len(buffer):], uint32(len(extended)-len(buffer)-frameHeaderBytes))
	return extended, nil
}

// frameReader decodes a stream of frames.
type frameReader struct {
	source  io.Reader
	header  [frameHeaderBytes]byte
	payload []byte
	// bulkReads, if set, records each read of a block body or of a payload above minBulkFrameBytes.
	bulkReads *progressTracker
}

// readMessage returns the next message. It skips pings, and the types that only a later release knows.
func (r *frameReader) readMessage() (proto.Message, error) {
	for {
		if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
			return nil, err
		}
		length, id := binary.LittleEndian.Uint32(r.header[:]), binary.LittleEndian.Uint32(r.header[4:])
		if length > wire.MaxMessageBytes {
			return nil, fmt.Errorf("%w: length %d is above the limit of %d", errMalformedFrame, length, wire.MaxMessageBytes)
		}
		if id == 0 || cap(r.payload) > maxRetainedBufferBytes {
			r.payload = nil
		}
		r.payload = slices.Grow(r.payload[:0], int(length))[:length]
		source := r.source
		if r.bulkReads != nil && (length > minBulkFrameBytes || id == getBlockBodyID()) {
			source = io.TeeReader(source, r.bulkReads)
		}
		if _, err := io.ReadFull(source, r.payload); err != nil {
			return nil, err
		}
		if messageType := getTypeRegistry().types[id]; messageType != nil {
			message := messageType.New().Interface()
			if err := proto.Unmarshal(r.payload, message); err != nil {
				return nil, fmt.Errorf("%w: %s: %w", errMalformedFrame, proto.MessageName(message), err)
			}
			return message, nil
		}
	}
}
