package codec

// A Stage appends the next part of a section, until b is about limit bytes long.
type Stage func(b []byte, limit int) (_ []byte, done bool)

// Stages are the sections that are left to write.
type Stages []Stage

// Append is the Stage that writes each section in turn.
func (s *Stages) Append(b []byte, limit int) (_ []byte, done bool) {
	for len(*s) > 0 {
		b, done = (*s)[0](b, limit)
		if !done {
			return b, false
		}
		(*s)[0] = nil
		*s = (*s)[1:]
	}
	return b, true
}

// BytesStage writes what rest holds when its turn comes.
func BytesStage(rest *[]byte) Stage {
	return func(b []byte, limit int) ([]byte, bool) {
		n := min(len(*rest), max(limit-len(b), 0))
		b, *rest = append(b, (*rest)[:n]...), (*rest)[n:]
		return b, len(*rest) == 0
	}
}
