# Saying traffic in words, both ways

Named patterns could not say what real jobs send, so the planner now works on matrices. People need
two translations: from their own words to a mesh, and from any matrix back to words. The second must
work on measured traffic, in any rank order, of layouts that nobody listed.

## From a matrix to words

| design | outcome |
| --- | --- |
| Try every mesh that has the job's size | Rejected on paper: it finds only listed layouts, in tiled rank orders. |
| Cut the edges at the largest gap in weight | Rejected on paper. In 2 replicas of 8 experts' servers, with shares 0.1 and 0.7, every edge weighs 0.1. |
| Maximise modularity | Rejected on paper: it cuts a plain ring of 64 into 8 arcs. |
| Single linkage, with an edge's weight times one more than its ends' common peers | Kept. An all-to-all edge then counts for its whole dimension. |

The first rule named groups wherever closeness fell by 1.5 times. It took a double tree of 141 servers
for "17 groups of 3 to 13", since the two trees share most edges when the size is odd. Asking for 85% of
the traffic inside the groups did not help. Those edges are just twice as heavy, so groups of unequal
sizes now need a fall of 2.5. Groups that are all of one size need only 1.15.

It takes about 25 ms for 20,000 edges. The tests shuffle the ranks of 8 layouts, and add 15% of noise
and control traffic. It has limits:

- Dimensions of nearly equal weight are not told apart. A grid is "1 group of 16, sending to about 2
  peers each", which is true but says less than it could.
- Only the heaviest dimension is named.
- A double tree is recognised only if its members are in rank order.

## From words to a mesh

- People write `tp=8,pp=4,dp=2` without meaning a layout by that order. So the order is Megatron's
  unless `order=` says otherwise.
- Megatron counts `ep` within `dp`, and a `DeviceMesh` beside it. With `dp` given, only one reading
  multiplies to the job's size, so both are accepted.
- The default shares are rules of thumb, and not measurements. They matter only until a job is seen.
- The job keeps the text and not the mesh, because only the scheduler knows how wide a server is.
