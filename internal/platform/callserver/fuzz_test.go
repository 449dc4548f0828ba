package callserver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"testing"

	"golang.org/x/net/http2"
)

// writeRandomFrame sends a frame that is usually valid, for one of the recent streams.
func (c *rawConnection) writeRandomFrame(random *rand.Rand, lastStreamID *uint32) {
	streamID := *lastStreamID - 2*min(random.Uint32N(3), *lastStreamID/2)
	switch random.IntN(12) {
	case 0, 1, 2:
		*lastStreamID += 2
		fields := [][]string{nil, nil, {"content-length", "100"}, {"expect", "100-continue"}}[random.IntN(4)]
		_ = c.writeHeaders(*lastStreamID, []string{"/echo", "/trailer", "/refuse", "/handler", "/handover", "/shed", "/shed"}[random.IntN(7)], random.IntN(4) == 0, fields...)
	case 3, 4, 5, 6:
		_ = c.framer.WriteDataPadded(streamID, random.IntN(3) == 0, largeBody[:[]int{0, 50, 100, 9000}[random.IntN(4)]], make([]byte, random.IntN(3)))
	case 7:
		_ = c.framer.WriteRSTStream(streamID, http2.ErrCodeCancel)
	case 8:
		_ = c.framer.WriteWindowUpdate(streamID*random.Uint32N(2), 1+random.Uint32N(20_000))
	case 9:
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: random.Uint32N(2) * 5000})
	case 10:
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, EndStream: true, EndHeaders: true})
	case 11:
		_ = c.framer.WritePing(false, [8]byte{})
	}
}

func generateHTTP2Input(random *rand.Rand) []byte {
	input := bytes.NewBufferString(http2.ClientPreface)
	c, lastStreamID := newFrameWriter(input), uint32(1)
	_ = c.framer.WriteSettings()
	_ = c.writeHeaders(1, "/handover", false)
	for range 100 {
		c.writeRandomFrame(random, &lastStreamID)
	}
	return input.Bytes()
}

func generateHTTP1Input(random *rand.Rand) (input []byte) {
	for range 10 {
		input = fmt.Appendf(input, "%s %s HTTP/1.1\r\n%s",
			[]string{http.MethodPost, http.MethodHead}[random.IntN(2)], []string{"/echo", "/trailer", "/refuse", "/handler", "/handover", "/shed", "/shed"}[random.IntN(7)],
			[]string{
				"\r\n", "Content-Length: 4\r\n\r\nbody", "Expect: 100-continue\r\nContent-Length: 1\r\n\r\nb",
				"Transfer-Encoding: chunked\r\n\r\n2\r\nbo\r\n2\r\ndy\r\n0\r\n\r\n",
			}[random.IntN(4)])
	}
	return input
}

// FuzzInput sends input in parts of partSize, and expects no panic and no leak.
func FuzzInput(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 400 {
		input := []func(*rand.Rand) []byte{generateHTTP2Input, generateHTTP1Input}[index%2](random)
		for range random.IntN(3) {
			input[random.IntN(len(input))] = byte(random.Uint32())
		}
		f.Add(input, uint16(len(input)>>random.IntN(7)))
	}
	owner := newTestOwner()
	server := owner.start(f, Options{LoopCount: 1})
	f.Fuzz(func(t *testing.T, input []byte, partSize uint16) {
		if bytes.Contains(input, []byte("/hold")) || bytes.Contains(input, []byte("/deadline")) || bytes.Contains(input, []byte("/panic")) {
			t.Skip("the test's owner would not answer")
		}
		c := server.dial(t)
		for part := range slices.Chunk(input, max(int(partSize), 1+len(input)/200)) {
			_, _ = c.Write(part) // The server may have closed the connection.
			server.waitForBatch()
		}
		_ = c.Conn.(*net.TCPConn).CloseWrite()
		c.waitForClose()
		server.requireEmpty(t)
		owner.waitForRelease(t)
	})
}
