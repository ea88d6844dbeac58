package meridian.client;

/** What an ID was used for. The outcome is {@link Outcome.Settled} or {@link Outcome.Declined}. */
public record Decision(Transfer transfer, Outcome outcome) {}
