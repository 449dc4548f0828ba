package block

import "github.com/pollard-pay/pollard/internal/platform/codec"

// encodingSpan locates an operation or a credit in its encoded body.
type encodingSpan struct{ start, end uint32 }

func (d *BodyDecoder) addSpan(start int, reader *codec.Reader) {
	d.spans = append(d.spans, encodingSpan{start: uint32(start), end: uint32(reader.Offset())})
}

// VisitEncodings is Body.VisitEncodings for the result of the last Decode, whose argument was encoded. It encodes nothing.
func (d *BodyDecoder) VisitEncodings(encoded []byte, visit func(offset int, encoding []byte)) int {
	for _, span := range d.spans {
		visit(int(span.start), encoded[span.start:span.end])
	}
	return len(encoded)
}

// VisitEncodings calls visit with the encoding of each operation and then each credit, and its offset in
// the result of Encode. encoding is valid only during the call. It returns the size of that result.
func (b *Body) VisitEncodings(visit func(offset int, encoding []byte)) int {
	buffer := make([]byte, 0, 256)
	offset := len(appendUvarints(b.appendPrefix(buffer), uint64(len(b.Operations))))
	for index := range b.Operations {
		encoding := b.Operations[index].AppendEncoding(buffer)
		visit(offset, encoding)
		offset += len(encoding)
	}
	offset += len(appendUvarints(buffer, uint64(len(b.Segments))))
	for _, segment := range b.Segments {
		offset += len(appendUvarints(buffer, uint64(segment.Position), uint64(segment.Height), uint64(len(segment.Credits))))
		for index := range segment.Credits {
			encoding := segment.Credits[index].AppendEncoding(buffer)
			visit(offset, encoding)
			offset += len(encoding)
		}
	}
	return offset + len(b.appendSections(buffer))
}
