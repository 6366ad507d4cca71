# Tests changed for a busy address

| test | change | why |
| --- | --- | --- |
| `HeapTrimmerTest` | Its trimmer is also told that the heap is never nearly full | The constructor has that argument now. Its assertions are the same, and `HeapGaugeTest` has the new case |
