package block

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
