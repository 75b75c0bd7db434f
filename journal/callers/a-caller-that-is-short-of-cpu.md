# A caller that is short of CPU stops working on what is already late

## The problem

Three runs on starved machines had replies that were seconds late. In one, a million sensors at 30,000 queries a second had a p99 of 2.8 to 6.9 s, against 1.0 s for d92c87f0. We suspected the client's new [third tries and changes of home](servers-that-stutter.md).

To show it small, we ran `bracket bench --scale 0.2 --qps 2500 --servers 5` on two cores, and added busy loops there from second 30 to 42. The builds ran at once, on pairs of cores that changed from run to run. A temporary patch counted what the client did.

## It was no regression, but an old fault

Both clients did the same when they fell behind:

- They sent 1.6 to 1.7 requests for each query in the worst runs. A race that woke late found its reply overdue, and asked a second server. Up to a fifth of all requests left **after their query's deadline**.
- They decoded every reply, although by then nearly all were for queries that had returned. Decoding took 35% of the sender's CPU, and 44% in d92c87f0. Timely replies waited behind those, so more races found theirs overdue.

Now no request leaves after its deadline, and a reply to a query that has returned is dropped unread.

Each cell has the late replies, and then the share answered, from second 30 to 50. That is about 50,000 queries. No run had a wrong reply.

| busy loops; seed | d92c87f0 | before | after | after, with no spare in arrears |
| --- | --- | --- | --- | --- |
| 16; 9106 | 25,911; 5% | 20,718; 41% | 21,687; 43% | 19,808; 36% |
| 6; 9105 | 17,107; 42% | 19,719; 47% | 7,725; 51% | 7,994; 51% |
| 6; 9107 | 22,820; 18% | 16,684; 56% | 10,946; 56% | 9,582; 56% |
| 6; 9108 | 15,261; 9% | 6,912; 79% | 170; 92% | 818; 87% |
| 4; 9111 | 0; 100% | 0; 100% | 3,675; 65% | |
| 3; 9109 | 0; 95% | 5,634; 82% | 218; 95% | 0; 100% |
| 3; 9110 | 10,600; 1% | 8,795; 76% | 7,830; 35% | |
| 3; 9112 | 1,786; 30% | 646; 100% | 0; 100% | |

With six loops, requests for each query fell from 1.25-1.72 to 1.01-1.19. The two changes were not timed apart.
Other work shared those cores at times. With three or four loops that decided the result, and each build was the worst at least once. With sixteen, the caller gets too little CPU for any client to be on time.

Three earlier runs had a p99 of 2.1, 3.9 and 8.9 s before the change, against 2.0, 2.8 and 6.9 s for d92c87f0. In the table's runs with six loops or more it was 1.2 to 2.3 s, against 2.0 to 2.2 s.
So the far tail may have been somewhat longer, but not several times. The million sensors were not run again.

## Wrong guesses

While starved, the client made fewer health checks, not more. Health changed under ten times a second. Third tries were at most 0.3% of queries, since a late timer skips them. Waiting goroutines grew two- or threefold in both builds.

## What we left out

We tried asking no second server that still owes a reply past its deadline. That is the table's last column. It took the requests for each query to 1.06 or less, but answered no more, and it would take away a cover for stalls.

## Stuttering in a crowd

We ran `trip` at 0.4 of its size on five servers and four cores, which is too few for it to be valid. The client moved about one query in twenty from its home. That had no steady effect:

| seed | with neither stuttering nor third tries: answered; field cost; late | with both |
| --- | --- | --- |
| 4 | 73.8%; 22,276; 163 | 67.7%; 24,165; 1,633 |
| 5 | 74.0%; 26,698; 43 | 76.2%; 27,299; 7 |

On two cores, three runs answered 11 to 22% without them and 14 to 22% with them. Field cost was 2 and 8% higher with them above, and 17% lower, 13% higher and 27% lower there. These runs are too noisy to rule out a few percent.
