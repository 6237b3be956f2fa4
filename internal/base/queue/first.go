package queue

// TakeFirst removes the first item of a slice that is not empty, and keeps no memory for one that then is.
func TakeFirst[T any](list *[]T) (first T) {
	first, (*list)[0] = (*list)[0], first
	if *list = (*list)[1:]; len(*list) == 0 {
		*list = nil
	}
	return first
}
