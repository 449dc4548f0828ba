package callserver

import (
	"bytes"
	"net/http"
	"strconv"
	"time"
)

// maxDiscardedBytes is the longest rest of a body that is read after the response, so that the connection can be reused.
const maxDiscardedBytes = 64 << 10

// http1Protocol serves one request at a time. Pipelined requests wait in the connection's input.
type http1Protocol struct {
	connection *connection
	// call is nil between requests.
	call *Call
	// chunks decodes the body of call, if that is chunked and has not ended.
	chunks *chunkDecoder
	// fieldBytes is the size of the headers of call, as HTTP/2 counts it.
	fieldBytes int
	// scannedBytes is the part of an incomplete head that has no end of the head.
	scannedBytes int
	// headTime is when the wait for the rest of a head began, or zero. idleTime is when the last call ended.
	headTime, idleTime time.Time
	// isLastCall closes the connection after call.
	isLastCall bool
	// isChunked describes the response of call.
	isChunked bool
}

func newHTTP1Protocol(c *connection) *http1Protocol {
	return &http1Protocol{connection: c, headTime: c.stateTime}
}

func (p *http1Protocol) consumeInput(input []byte) (count int) {
	if p.call == nil {
		count = p.readHead(input)
	}
	if call := p.call; call != nil && !call.hasRequestEnded && call.receiveWindow > 0 {
		count += p.readBody(input[count:])
	}
	// Input that follows a discarded body is the next request.
	if p.call == nil && p.headTime.IsZero() && count < len(input) {
		p.connection.deferInput()
	}
	return count
}

// readHead starts a call if input has a complete head, and returns the size of that.
func (p *http1Protocol) readHead(input []byte) int {
	// Some clients send an empty line after a body.
	head := bytes.TrimLeft(input, "\r\n")
	skippedBytes := len(input) - len(head)
	if len(head) == 0 {
		return skippedBytes
	}
	size := findHeadEnd(head, p.scannedBytes)
	if size < 0 && len(head) <= maxHeaderBytes {
		p.scannedBytes = max(len(head)-len("\n\r"), 0)
		if p.headTime.IsZero() {
			p.headTime = p.connection.loop.now
		}
		return skippedBytes
	}
	p.call, p.scannedBytes, p.headTime = newCall(p.connection, 1), 0, time.Time{}
	if size < 0 || size > maxHeaderBytes {
		p.refuseRequest(http.StatusRequestHeaderFieldsTooLarge, headersTooLarge)
		return len(input)
	}
	closesConnection, err := p.connection.loop.http1Parser.parseHead(head[:size], p.call)
	if err != nil {
		p.refuseRequest(http.StatusBadRequest, "the request is not valid HTTP/1.1")
		return len(input)
	}
	for _, field := range p.call.Header {
		p.fieldBytes += int(field.Size())
	}
	if p.fieldBytes > maxHeaderBytes {
		p.refuseRequest(http.StatusRequestHeaderFieldsTooLarge, headersTooLarge)
		return len(input)
	}
	p.fieldBytes += len(p.call.Path) + len(p.call.authority)
	p.isLastCall = p.isLastCall || closesConnection || p.connection.isHealthCheck
	if p.call.ContentLength < 0 {
		p.chunks = newChunkDecoder(p.call.receiveData)
	}
	p.call.start()
	return skippedBytes + size
}

// findHeadEnd returns the index after the first empty line, or -1. No line feed before start is followed by one.
func findHeadEnd(input []byte, start int) int {
	for {
		index := bytes.IndexByte(input[start:], '\n')
		if index < 0 {
			return -1
		}
		start += index + 1
		if bytes.HasPrefix(input[start:], []byte("\r\n")) {
			return start + 2
		} else if bytes.HasPrefix(input[start:], []byte("\n")) {
			return start + 1
		}
	}
}

func (p *http1Protocol) refuseRequest(status int, message string) {
	p.isLastCall, p.call.hasRequestEnded, p.call.protoMinor = true, true, 1
	p.call.Header = nil
	p.call.refuse(status, message)
}

func (p *http1Protocol) readBody(input []byte) (count int) {
	call := p.call
	var hasEnded bool
	if p.chunks != nil {
		var err error
		count, hasEnded, err = p.chunks.decode(input)
		if err != nil {
			p.connection.closeAfterOutput()
			return count
		}
	} else {
		count = int(min(int64(len(input)), call.ContentLength-call.receivedBytes))
		if count > 0 {
			call.receiveData(input[:count])
		}
		hasEnded = call.receivedBytes == call.ContentLength
	}
	if hasEnded {
		p.chunks = nil
		call.endRequest()
		if call.phase == phaseEnded {
			p.finishCall()
		}
	}
	return count
}

// endInput still sends the response of a complete request, since the peer may have closed only its own direction.
func (p *http1Protocol) endInput() {
	if p.call == nil || !p.call.hasRequestEnded {
		p.connection.closeAfterOutput()
		return
	}
	p.isLastCall = true
	p.call.cancel(ErrCanceled)
}

func (p *http1Protocol) requestBody(call *Call) {
	if call.protoMinor > 0 && call.expectsContinue() {
		p.connection.acquireOutput().WriteString("HTTP/1.1 100 Continue\r\n\r\n")
	}
}

func (p *http1Protocol) returnWindow(call *Call, byteCount int) {
	if call.receiveWindow <= 0 {
		p.connection.deferInput()
	}
	call.receiveWindow += byteCount
}

// discardData keeps reading, since many clients read no response before they have sent the body.
func (p *http1Protocol) discardData(call *Call, byteCount int) { p.returnWindow(call, byteCount) }

func (p *http1Protocol) resumeOutput() {
	if p.call != nil {
		p.sendOutput(p.call)
	}
}

func (p *http1Protocol) sendOutput(call *Call) {
	if call.phase == phaseNone || call.phase == phaseEnded {
		return
	}
	if p.connection.getRoom() <= 0 {
		call.markBlocked()
		return
	}
	if call.phase == phaseHeader {
		p.writeHead(call)
	}
	for !call.output.isLast {
		if !p.writeData(call) || !call.refillOutput() {
			return
		}
	}
	if !p.writeData(call) {
		return
	}
	if p.isChunked {
		output := p.connection.acquireOutput()
		output.Write(append(appendFields(append(output.AvailableBuffer(), "0\r\n"...), call.output.trailer), "\r\n"...))
	}
	call.endResponse()
	if call.hasRequestEnded || p.isLastCall {
		p.finishCall()
	}
}

func (p *http1Protocol) writeHead(call *Call) {
	o, l, output := &call.output, p.connection.loop, p.connection.acquireOutput()
	call.phase = phaseBody
	head := strconv.AppendInt(append(output.AvailableBuffer(), "HTTP/1.1 "...), int64(o.status), 10)
	head = append(append(append(head, ' '), http.StatusText(o.status)...), "\r\n"...)
	head = appendField(appendFields(head, o.header), "date", l.date.format(l.now))
	isUnbounded := o.contentLength < 0 && call.allowsBody(o.status)
	p.isChunked = isUnbounded && call.protoMinor > 0
	if p.isChunked {
		head = appendField(head, "transfer-encoding", "chunked")
	} else if o.contentLength >= 0 {
		head = append(strconv.AppendInt(append(head, "Content-Length: "...), o.contentLength, 10), "\r\n"...)
	}
	canDiscardBody := call.hasRequestEnded || call.ContentLength >= 0 && call.ContentLength-call.receivedBytes <= maxDiscardedBytes
	p.isLastCall = p.isLastCall || isUnbounded && !p.isChunked || !canDiscardBody || call.expectsContinue() || call.IsExcess()
	if p.isLastCall {
		head = appendField(head, "connection", "close")
	} else if call.protoMinor == 0 {
		head = appendField(head, "connection", "keep-alive")
	}
	output.Write(append(head, "\r\n"...))
}

func appendFields(buffer []byte, fields []Field) []byte {
	for index := range fields {
		if field := &fields[index]; isSendable(field) {
			buffer = appendField(buffer, field.Name, field.Value)
		}
	}
	return buffer
}

// appendField capitalizes each word of name, since scripts often match that spelling.
func appendField(buffer []byte, name, value string) []byte {
	for index := range len(name) {
		character := name[index]
		if (index == 0 || name[index-1] == '-') && 'a' <= character && character <= 'z' {
			character -= 'a' - 'A'
		}
		buffer = append(buffer, character)
	}
	return append(append(append(buffer, ": "...), value...), "\r\n"...)
}

// writeData reports whether all of call.output.data is sent.
func (p *http1Protocol) writeData(call *Call) bool {
	o := &call.output
	if size := min(len(o.data), p.connection.getRoom()); size > 0 {
		output := p.connection.acquireOutput()
		if p.isChunked {
			output.Write(append(strconv.AppendInt(output.AvailableBuffer(), int64(size), 16), "\r\n"...))
		}
		output.Write(o.data[:size])
		if p.isChunked {
			output.WriteString("\r\n")
		}
		o.data = o.data[size:]
	}
	if len(o.data) > 0 {
		call.markBlocked()
	}
	return len(o.data) == 0
}

func (p *http1Protocol) finishCall() {
	p.detachCalls(nil)
	p.idleTime = p.connection.loop.now
	if p.isLastCall {
		p.connection.closeAfterOutput()
	} else if p.connection.input.getSize() > 0 {
		p.connection.deferInput()
	}
}

func (p *http1Protocol) detachCalls(cause error) {
	if p.chunks != nil {
		p.chunks.stop()
		p.chunks = nil
	}
	if call := p.call; call != nil {
		p.call, p.fieldBytes = nil, 0
		call.detach(cause)
	}
}

func (p *http1Protocol) getHeaderMemory() int { return 2 * p.fieldBytes }

// One call at a time needs no limit of memory.
func (*http1Protocol) holdAnswered(*Call) {}
func (*http1Protocol) uncountCall(*Call)  {}

func (p *http1Protocol) abortCall(_ *Call, cause error) {
	p.detachCalls(cause)
	p.connection.closeAfterOutput()
}

func (p *http1Protocol) drain() {
	p.isLastCall = true
	if p.call == nil && p.headTime.IsZero() {
		p.connection.closeAfterOutput()
	}
}

func (p *http1Protocol) checkTimeouts() {
	switch c := p.connection; {
	case p.call != nil:
		p.call.checkTimeouts()
	case c.hasExpired(p.headTime, c.loop.options.HeaderTimeout), p.headTime.IsZero() && c.hasExpired(p.idleTime, c.loop.options.IdleTimeout):
		c.closeAfterOutput()
	}
}
