package meridian.client;

import java.util.List;

/**
 * One page of a member's accounts.
 *
 * @param quota how many accounts the member may open by itself, for all time
 */
public record AccountsPage(List<Account> accounts, long quota, long quotaUsed) {}
