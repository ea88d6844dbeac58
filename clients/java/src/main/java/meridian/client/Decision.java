package meridian.client;

/**
 * A transfer with its final outcome, which is {@link Outcome.Settled} or {@link Outcome.Declined}.
 */
public record Decision(Transfer transfer, Outcome outcome) {}
