package replica

import (
	"errors"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/platform/workpool"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// peerServer serves the shard's other members: bodies for catch-up, adopted blocks, and copies of the whole store.
type peerServer struct {
	env     *environment
	storage *storage
	cache   *blockCache
	// isReadingFor has the peers for which bodies are being read.
	isReadingFor map[string]bool
	uploads      *chunked.Uploads[*upload]
}

// upload is a set of the store's files that one peer is copying.
type upload struct {
	// files is nil while it is being created.
	files                 *store.FileSet
	id                    uint64
	isReading, isReleased bool
}

// release lets the store delete the files. Work in progress calls it again when it completes.
func (u *upload) release() {
	u.isReleased = true
	if u.files != nil && !u.isReading {
		u.files.Release()
	}
}

func newPeerServer(env *environment, storage *storage, cache *blockCache) *peerServer {
	return &peerServer{
		env: env, storage: storage, cache: cache, isReadingFor: make(map[string]bool),
		uploads: chunked.NewUploads(env.Loop, chunkTimeout, (*upload).release),
	}
}

// bodySource is a store.Store or a store.Salvager.
type bodySource interface {
	ReadBody(block.Number, block.Hash) ([]byte, error)
}

// readBodies blocks. With an error, it returns the bodies before the one that failed.
func readBodies(source bodySource, first block.Number, hashes []block.Hash) (bodies [][]byte, _ error) {
	for index, hash := range hashes {
		body, err := source.ReadBody(first+block.Number(index), hash)
		if err != nil {
			return bodies, err
		}
		bodies = append(bodies, body)
	}
	return bodies, nil
}

// ignoreAbsence returns err unless it only says that the store lacks a block.
func ignoreAbsence(err error) error {
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrUnavailable) {
		return nil
	}
	return err
}

func decodeHashes(encoded [][]byte) []block.Hash {
	hashes := make([]block.Hash, len(encoded))
	for index := range hashes {
		copy(hashes[index][:], encoded[index])
	}
	return hashes
}

func (s *peerServer) handleBodyRequest(from string, request *wire.BodyRequest) {
	if s.isReadingFor[from] || len(request.GetHashes()) > maxBodiesPerRequest {
		return
	}
	isStateOnly := s.storage.getMissingHistoryNumber() > 0
	var bodies [][]byte
	var err error
	read := func(source bodySource) error {
		bodies, err = readBodies(source, block.Number(request.GetFirstNumber()), decodeHashes(request.GetHashes()))
		return ignoreAbsence(err)
	}
	send := func() {
		delete(s.isReadingFor, from)
		for _, body := range bodies {
			s.env.Network.SendBulk(from, &wire.BlockBody{Shard: uint32(s.env.Shard), Body: body})
		}
		// A block that a state-only store lacks has not expired, so another peer may have it.
		if errors.Is(err, store.ErrUnavailable) && !isStateOnly {
			s.env.Network.Send(from, &wire.BodyArchived{Shard: uint32(s.env.Shard), Number: request.GetFirstNumber() + uint64(len(bodies))})
		}
	}
	if salvager := s.storage.salvager; salvager != nil {
		s.isReadingFor[from] = true
		s.env.Loop.Go(func() { _ = read(salvager) }, send) // The requester retries after an error.
	} else if s.storage.store != nil {
		// A new leader may be waiting for these bodies.
		s.isReadingFor[from] = nil != s.storage.startRead(workpool.ClassPoint, "peer "+from, historyReadTimeout,
			func(source *store.Store) error { return read(source) }, func(error) { send() })
	}
}

func (s *peerServer) handleBodyProbe(from string, probe *wire.BodyProbe) {
	s.env.Network.SendBulk(from, &wire.BodyProbe{Shard: uint32(s.env.Shard), ProbeNumber: probe.GetProbeNumber(), IsReply: true})
}

func (s *peerServer) handleAdoptedBlockRequest(from string, request *wire.AdoptedBlockRequest) {
	for _, hash := range decodeHashes(request.GetHeaderHashes()) {
		if cached := s.cache.findByHeader(hash); cached != nil {
			s.env.Network.SendBulk(from, cached.newMessage(false))
		}
	}
}

func (s *peerServer) handleChunkRequest(from string, request *wire.StoreChunkRequest) {
	if current, exists := s.uploads.Renew(from, request.GetTransferId()); exists {
		s.sendChunk(from, current, request)
		return
	}
	if !s.storage.isInService() || request.GetFileIndex() != 0 || request.GetOffset() != 0 {
		return
	}
	createFileSet := s.storage.store.CreateFileSet
	switch {
	case request.GetAcceptsStateOnly():
		createFileSet = s.storage.store.CreateStateFirstFileSet
	case s.storage.getMissingHistoryNumber() > 0:
		return
	case request.GetIsResumable():
		createFileSet = s.storage.store.CreateResumableFileSet
	}
	current, storeID := &upload{id: s.env.Loop.Random()}, s.storage.id
	s.uploads.Add(from, request.GetTransferId(), current)
	createFileSet(func(files *store.FileSet, err error) {
		current.files = files
		switch {
		case err != nil:
			s.storage.handleError(storeID, err)
		case current.isReleased:
			current.release()
		default:
			s.sendChunk(from, current, &wire.StoreChunkRequest{TransferId: request.GetTransferId()})
		}
	})
}

func (s *peerServer) sendChunk(to string, current *upload, request *wire.StoreChunkRequest) {
	files, storeID := current.files, s.storage.id
	if files == nil || current.isReading || int(request.GetFileIndex()) >= len(files.Files) {
		return
	}
	if request.GetProbeNumber() != 0 {
		s.env.Network.SendBulk(to, &wire.StoreChunk{Shard: uint32(s.env.Shard), TransferId: request.GetTransferId(), ProbeNumber: request.GetProbeNumber()})
		return
	}
	file := files.Files[request.GetFileIndex()]
	if request.GetOffset() < 0 || request.GetOffset() > file.Size {
		return
	}
	chunkBytes := int64(s.env.Tuning.ChunkBytes) * int64(min(max(request.GetChunkScale(), 1), chunked.MaxChunkScale))
	chunk := &wire.StoreChunk{
		Shard: uint32(s.env.Shard), TransferId: request.GetTransferId(), FileSetId: current.id,
		FileIndex: request.GetFileIndex(), Offset: request.GetOffset(), FileCount: uint32(len(files.Files)),
		FileName: file.Name, FileSize: file.Size, TipNumber: uint64(files.Tip.Header.Number),
		Data: make([]byte, min(chunkBytes, file.Size-request.GetOffset())),
	}
	chunk.RemainingBytes = -request.GetOffset()
	for _, later := range files.Files[request.GetFileIndex():] {
		chunk.RemainingBytes += later.Size
	}
	current.isReading = true
	var count int
	var err error
	s.env.Loop.Go(func() { count, err = files.ReadAt(file.Name, chunk.GetData(), chunk.GetOffset()) }, func() {
		current.isReading = false
		switch {
		case current.isReleased:
			current.release()
		case count < len(chunk.GetData()):
			s.storage.handleError(storeID, err)
		default:
			s.env.Network.SendBulk(to, chunk)
		}
	})
}
