package admission

import "container/list"

// fairQueue returns the values of one key in FIFO order, and rotates among the keys. The zero value is empty.
type fairQueue[Value any] struct {
	// rotation lists a *keyQueue for each key that has values. The front is served next.
	rotation    list.List
	queuesByKey map[string]*keyQueue
	length      int
}

type keyQueue struct {
	keyID           string
	entries         list.List
	rotationElement *list.Element
}

// queueEntry identifies a queued value.
type queueEntry struct {
	queue   *keyQueue
	element *list.Element
}

func (q *fairQueue[Value]) pushValue(keyID string, value Value) queueEntry {
	queue := q.queuesByKey[keyID]
	if queue == nil {
		if q.queuesByKey == nil {
			q.queuesByKey = map[string]*keyQueue{}
		}
		queue = &keyQueue{keyID: keyID}
		queue.rotationElement = q.rotation.PushBack(queue)
		q.queuesByKey[keyID] = queue
	}
	q.length++
	return queueEntry{queue: queue, element: queue.entries.PushBack(value)}
}

// removeEntry requires that entry is queued.
func (q *fairQueue[Value]) removeEntry(entry queueEntry) Value {
	value := entry.queue.entries.Remove(entry.element).(Value)
	q.length--
	if entry.queue.entries.Len() == 0 {
		q.rotation.Remove(entry.queue.rotationElement)
		delete(q.queuesByKey, entry.queue.keyID)
	}
	return value
}

// popValue requires that the queue is not empty.
func (q *fairQueue[Value]) popValue() Value {
	queue := q.rotation.Front().Value.(*keyQueue)
	q.rotation.MoveToBack(queue.rotationElement)
	return q.removeEntry(queueEntry{queue: queue, element: queue.entries.Front()})
}

// getOldestValue returns the first value of a key, if keyLength is not 0.
func (q *fairQueue[Value]) getOldestValue(keyID string) (value Value, keyLength int) {
	queue := q.queuesByKey[keyID]
	if queue == nil {
		return value, 0
	}
	return queue.entries.Front().Value.(Value), queue.entries.Len()
}
