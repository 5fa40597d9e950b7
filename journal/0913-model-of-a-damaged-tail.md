# The model lacked the rule for a removed tail

**Found by:** A developer (a model), by comparing `model/` with the journal's code.

**Change:** `DAMAGED_TAIL` lets one node lose the end of its log while a server gets an old watermark (0616, 0900). It holds in
11,849,908 states, and is violated without the rule. The later completion of a rebuilt watermark (0609) and its process ids (0901)
only delay steps that the model allows at any time. A relayed batch (0911) is the model's catch-up step. Copies of nodes,
namespace ids and backups are outside the models.
