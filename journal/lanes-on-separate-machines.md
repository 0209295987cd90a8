# Lanes on separate machines

## The question
One machine of 32 cores carries under 300,000 writes a second, because the load, the link and both sites share its cores.
**Do 400,000 writes a second on 12,000 volumes stay within 1.5 times the floor's p99 once they do not?** And is every acknowledged write there after such machines lose power under that load?

The plan is to find what the floor carries on two machines a site, and to add machines only until it keeps up at 400,000.
