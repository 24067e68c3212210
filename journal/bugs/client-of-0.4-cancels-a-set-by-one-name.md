# A client of 0.4 cancels a whole set by its first part's name

An independent test of the clients found it. That client knows of no sets. It lists the parts as jobs, and cancels the first by its number, which names the set. **This is not mended.**

The plan was that a request must say that it means the whole set. But the requests of 0.4 and 0.5 are the same bytes, and 0.5 documents that the number means the set. Read as the first part, 0.5's `hocket cancel 12` would say that the set is cancelled, and leave its other parts running. Refusing a bare number would break that command too. Either is worse than a rare fault of the release before, so the number keeps its meaning, and `12+0` names the part.
