package callserver

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

const (
	// maxHeaderBlockBytes limits the frames of a header block, with their frame headers. Up to here, a
	// request above maxHeaderBytes fails alone.
	maxHeaderBlockBytes = 2 * maxHeaderBytes
	// maxOpenHeaderBytes limits the headers of all calls on a connection: 512 bytes for each of 65,536.
	maxOpenHeaderBytes = 32 << 20
	// maxAuthorityBytes is far above a DNS name with a port. A call's owner cannot see that field, and so does not count its memory.
	maxAuthorityBytes = 1 << 10
)

// headerBlock is the state of the HEADERS and CONTINUATION frames that are being decoded.
type headerBlock struct {
	// call collects the fields. It is nil between blocks.
	call      *Call
	streamID  uint32
	startTime time.Time
	// pseudoHeaders has a bit for each one that the block has had.
	pseudoHeaders            uint8
	encodedBytes, fieldBytes int
	endsStream, isMalformed  bool
	hasRegularField          bool
}

const (
	hasMethod = 1 << iota
	hasScheme
	hasPath
	hasAuthority
)

func (p *http2Protocol) handleHeaders(frame *http2.HeadersFrame) error {
	if frame.StreamID%2 == 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	p.block = headerBlock{
		call: newCall(p.connection, 2), streamID: frame.StreamID, startTime: p.connection.loop.now,
		endsStream: frame.StreamEnded(), isMalformed: frame.HasPriority() && frame.Priority.StreamDep == frame.StreamID,
	}
	p.decoder.SetEmitEnabled(true)
	p.connection.loop.shedCache.startBlock(frame.HeaderBlockFragment(), frame.HeadersEnded())
	return p.decodeFragment(frame.HeaderBlockFragment(), frame.HeadersEnded())
}

// decodeFragment relies on the framer, which admits a CONTINUATION frame only inside a block, and no other frame there.
func (p *http2Protocol) decodeFragment(fragment []byte, isLast bool) error {
	p.block.encodedBytes += frameHeaderBytes + len(fragment)
	p.maxBlockBytes = max(p.maxBlockBytes, p.block.encodedBytes)
	if p.block.encodedBytes > maxHeaderBlockBytes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if _, err := p.decoder.Write(fragment); err != nil || isLast && p.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if !isLast {
		return nil
	}
	block := p.block
	p.block = headerBlock{}
	if block.streamID <= p.lastStreamID {
		block.call.recycle()
		return p.handleTrailer(&block)
	}
	p.lastStreamID = block.streamID
	return p.startStream(&block)
}

// addField is the decoder's callback.
func (p *http2Protocol) addField(field Field) {
	block := &p.block
	block.fieldBytes += int(field.Size())
	p.decodedBytes += int(field.Size())
	switch {
	case block.fieldBytes > maxHeaderBytes:
		p.decoder.SetEmitEnabled(false)
	case !httpguts.ValidHeaderFieldValue(field.Value):
		block.isMalformed = true
	case field.IsPseudo():
		block.addPseudoHeader(field)
	default:
		block.addRegularField(field)
	}
}

func (b *headerBlock) addPseudoHeader(field Field) {
	var bit uint8
	switch field.Name {
	case ":method":
		bit, b.call.Method = hasMethod, field.Value
	case ":scheme":
		bit = hasScheme
	case ":path":
		bit, b.call.Path = hasPath, field.Value
	case ":authority":
		bit, b.call.authority = hasAuthority, field.Value
	}
	b.isMalformed = b.isMalformed || bit == 0 || b.pseudoHeaders&bit != 0 || b.hasRegularField
	b.pseudoHeaders |= bit
}

func (b *headerBlock) addRegularField(field Field) {
	b.hasRegularField = true
	isValid := isLowerCaseToken(field.Name) && !slices.Contains(connectionHeaders, field.Name)
	switch field.Name {
	case "te":
		isValid = field.Value == "trailers"
	case "content-length":
		length, err := strconv.ParseUint(field.Value, 10, 63)
		isValid = err == nil && (b.call.ContentLength < 0 || b.call.ContentLength == int64(length))
		b.call.ContentLength = int64(length)
	case "host":
		if b.pseudoHeaders&hasAuthority == 0 {
			b.call.authority = field.Value
		}
		return
	}
	b.isMalformed = b.isMalformed || !isValid
	b.call.Header = append(b.call.Header, field)
}

func isLowerCaseToken(name string) bool {
	for index := range len(name) {
		if character := name[index]; !httpguts.IsTokenRune(rune(character)) || 'A' <= character && character <= 'Z' {
			return false
		}
	}
	return name != ""
}

// handleTrailer ends a request. The fields are dropped.
func (p *http2Protocol) handleTrailer(block *headerBlock) error {
	switch call := p.streams[block.streamID]; {
	case call == nil && block.pseudoHeaders != 0:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case call == nil || call.hasRequestEnded:
		return http2.StreamError{StreamID: block.streamID, Code: http2.ErrCodeStreamClosed}
	case block.isMalformed || block.pseudoHeaders != 0 || !block.endsStream:
		return http2.StreamError{StreamID: block.streamID, Code: http2.ErrCodeProtocol}
	default:
		return p.endRequest(call)
	}
}

// checkRequest returns the stream error of a new request, or http2.ErrCodeNo.
func (p *http2Protocol) checkRequest(block *headerBlock) http2.ErrCode {
	call := block.call
	isComplete := block.pseudoHeaders&hasScheme != 0 && httpguts.ValidHeaderFieldName(call.Method) && (strings.HasPrefix(call.Path, "/") || call.Path == "*")
	switch {
	case block.isMalformed, !isComplete && block.fieldBytes <= maxHeaderBytes, block.endsStream && call.ContentLength > 0,
		len(call.authority) > maxAuthorityBytes:
		return http2.ErrCodeProtocol
	case p.state == http2Draining, !p.hasRoomForCall():
		return http2.ErrCodeRefusedStream
	}
	return http2.ErrCodeNo
}

func (p *http2Protocol) startStream(block *headerBlock) error {
	call := block.call
	if code := p.checkRequest(block); code != http2.ErrCodeNo {
		call.recycle()
		return http2.StreamError{StreamID: block.streamID, Code: code}
	}
	call.stream = http2Stream{id: block.streamID, headerBytes: block.fieldBytes, sendWindow: p.initialSendWindow}
	p.lastServedID = block.streamID
	if block.endsStream {
		call.ContentLength = 0
	}
	if block.fieldBytes > maxHeaderBytes {
		call.refuse(http.StatusRequestHeaderFieldsTooLarge, headersTooLarge)
	} else {
		p.dispatchCall(call)
	}
	if call.refusal != nil {
		p.connection.loop.shedCache.addBlock(call.refusal)
		p.queueRefusal(shedStream{refusal: call.refusal, id: block.streamID, hasRequestEnded: block.endsStream})
		call.recycle()
		return nil
	}
	p.addStream(call)
	p.countCall(call)
	if block.endsStream {
		return p.endRequest(call)
	}
	return nil
}

// dispatchCall passes call to the handler, unless that has just shed a similar one.
func (p *http2Protocol) dispatchCall(call *Call) {
	if refusal := p.connection.loop.shedCache.findRefusal(call); refusal != nil && p.canQueueRefusal(refusal) {
		call.refusal = refusal
	} else {
		call.start()
	}
}
