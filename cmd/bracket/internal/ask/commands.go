// Package ask is the commands that put questions to a cluster.
package ask

// Commands are in the order of the help.
type Commands struct {
	Query    queryCommand    `cmd:"" help:"Ask one question. The exit status is 0 for an answer and 3 for a refusal."`
	Watch    watchCommand    `cmd:"" help:"Repeat a question and print each reply."`
	Question questionCommand `cmd:"" help:"Add, list or remove the questions that the cluster itself repeats."`
	History  historyCommand  `cmd:"" help:"Look up earlier replies, by id, time, client or question."`
}
