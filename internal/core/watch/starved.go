package watch

import "container/list"

// A connection is one of a tenant's clients that has streams. Nothing tells a stream that will be read from one that
// will not, until it has been given memory. So memory goes first to the connections that hold none.
type connection struct {
	streams int
	holds   int       // unread responses, and encodings that its streams have begun
	starved list.List // of *Stream whose encoding waits for memory
	inLine  *list.Element
}

// A starvation is a lane's connections that have starved streams, in the order in which they are fed.
type starvation struct {
	empty, holding list.List // of *connection
	streams        int
}

func (s *starvation) lineFor(c *connection) *list.List {
	if c.holds == 0 {
		return &s.empty
	}
	return &s.holding
}

// first returns the stream that is to be fed next, or nil.
func (s *starvation) first() *Stream {
	for _, line := range []*list.List{&s.empty, &s.holding} {
		if front := line.Front(); front != nil {
			return front.Value.(*connection).starved.Front().Value.(*Stream)
		}
	}
	return nil
}

func (s *starvation) add(st *Stream) {
	c := st.connection
	st.inStarved = c.starved.PushBack(st)
	s.streams++
	if c.inLine == nil {
		c.inLine = s.lineFor(c).PushBack(c)
	}
}

func (s *starvation) remove(st *Stream) {
	if st.inStarved == nil {
		return
	}
	c := st.connection
	unlist(&c.starved, &st.inStarved)
	s.streams--
	if c.starved.Len() == 0 {
		unlist(s.lineFor(c), &c.inLine)
	}
}

// hold changes the count of what a connection holds. If it waits, it goes to the back of the line that then suits it.
func (s *starvation) hold(c *connection, change int) {
	unlist(s.lineFor(c), &c.inLine)
	if c.holds += change; c.starved.Len() > 0 {
		c.inLine = s.lineFor(c).PushBack(c)
	}
}
