package callserver

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strings"

	"golang.org/x/net/http/httpguts"
)

var errInvalidHead = errors.New("invalid version, host, header name or framing")

// http1Parser runs the parser of net/http on complete heads.
type http1Parser struct {
	source bytes.Reader
	reader bufio.Reader
}

// parseHead sets the request's fields of call, and reports whether the connection ends with it.
func (p *http1Parser) parseHead(head []byte, call *Call) (closesConnection bool, err error) {
	p.source.Reset(head)
	p.reader.Reset(&p.source)
	request, err := http.ReadRequest(&p.reader)
	if err != nil {
		return true, err
	}
	if request.ProtoMajor != 1 || !httpguts.ValidHostHeader(request.Host) || hasIgnoredFraming(request, head) {
		return true, errInvalidHead
	}
	for name, values := range request.Header {
		// The parser admits a space before the colon, which a proxy may read differently.
		if !httpguts.ValidHeaderFieldName(name) {
			return true, errInvalidHead
		}
		name = strings.ToLower(name)
		for _, value := range values {
			call.Header = append(call.Header, Field{Name: name, Value: value})
		}
	}
	call.Method, call.Path, call.ContentLength = request.Method, request.RequestURI, request.ContentLength
	call.authority, call.protoMinor = request.Host, request.ProtoMinor
	if request.URL.IsAbs() {
		call.Path = request.URL.RequestURI()
	}
	return request.Close, nil
}

// hasIgnoredFraming reports whether head has a header about the body's end that the parser has dropped, and that a proxy may obey.
func hasIgnoredFraming(request *http.Request, head []byte) bool {
	switch {
	case request.ProtoMinor == 0:
		return bytes.Contains(bytes.ToLower(head), []byte("\ntransfer-encoding:"))
	case request.ContentLength < 0:
		return bytes.Contains(bytes.ToLower(head), []byte("\ncontent-length:"))
	}
	return false
}

// chunkDecoder runs the blocking decoder of net/http as a coroutine, which yields when it needs more input.
type chunkDecoder struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// input is the part of the argument of decode that the coroutine has not read.
	input []byte
	// overreadBytes and err are set when the coroutine ends.
	overreadBytes int
	err           error
}

func newChunkDecoder(receiveData func([]byte)) *chunkDecoder {
	d := new(chunkDecoder)
	d.resume, d.stop = iter.Pull(func(yield func(struct{}) bool) {
		d.yield = yield
		d.err = d.readBody(receiveData)
	})
	return d
}

func (d *chunkDecoder) readBody(receiveData func([]byte)) error {
	source := &io.LimitedReader{R: d, N: 1 << 62}
	reader := bufio.NewReader(source)
	chunks, buffer := httputil.NewChunkedReader(reader), make([]byte, maxRetainedBytes)
	for {
		count, err := chunks.Read(buffer)
		if count > 0 {
			receiveData(buffer[:count])
		}
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	source.N = maxHeaderBytes
	_, err := textproto.NewReader(reader).ReadMIMEHeader() // The trailer is dropped.
	d.overreadBytes = reader.Buffered()
	return err
}

// Read is the coroutine's source.
func (d *chunkDecoder) Read(buffer []byte) (int, error) {
	for len(d.input) == 0 {
		if !d.yield(struct{}{}) {
			return 0, io.ErrUnexpectedEOF
		}
	}
	count := copy(buffer, d.input)
	d.input = d.input[count:]
	return count, nil
}

// decode consumes all of input, or the part up to the end of the body.
func (d *chunkDecoder) decode(input []byte) (count int, hasEnded bool, err error) {
	d.input = input
	_, needsInput := d.resume()
	return len(input) - len(d.input) - d.overreadBytes, !needsInput, d.err
}
