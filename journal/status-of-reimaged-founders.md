# The status of a re-imaged box led to a second founding

- **Found by** reading `hubfleet status` on a re-imaged box of the first roster that reached no started peer.
- **How it showed.** It said that the fleet waits for the other boxes, and advised `hubfleet start` only if no peer had ever trained. It named nothing for the other case, in which starting those boxes with their images founds the fleet again.
- **Cause.** The box cannot tell the two cases apart, and the text covered one.
- **Fix.** It also says to delete the unused `data/` if any peer has trained. That fences the box, and one fenced box prevents a founding without the command. The [known issue](../README.md#known-issues) remains if all boxes start unattended.
- **Cost.** None.
- **Test.** `test_status_of_waiting_reimaged_peers_names_a_remedy_that_prevents_a_second_founding`.
