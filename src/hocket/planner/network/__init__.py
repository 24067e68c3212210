"""Link arithmetic: what jobs put on links, and what they lose where they meet."""
